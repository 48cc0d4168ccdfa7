# The drift of the monotonic clock made servers refuse correct wall clocks

**Found by** a model tester of replicas, in the unreleased rule R70 ([agreed time](agreed-time.md)). All wall clocks were equal, and were slewed together, as a time server does.

| Trigger | Effect |
|---|---|
| A worker without copies, as on a drained server | After a slew of 100 ms, all commit times led by 83 to 93 ms, and `export --as-of` had 11 of 20 orders. The lead had no bound |
| Links with a delay of 30 ms | Commits were dated 17 ms before their requests, and `status` blamed all three clocks |
| A server that is isolated or paused for a minute, at 500 ppm (in the simulator) | Its commit clock led by 25 ms |

**Cause.** The agreed time is an offset from `CLOCK_MONOTONIC_RAW`, which no time server corrects. Only a pong updated it, so without pongs it drifted until it contradicted the host.
On slow links the pongs did not correct it either: each sample counted as near to the old median as its interval permitted, and two such samples outvoted the host.

## Fix

- The samples are first compared with the host's clock. The old median serves only if they contradict the host.
- Without a recent sample, the agreed time follows the host's clock, unless that has moved by over 10 ms plus 1,000 ppm of the time since they last agreed. So a step is still refused.
- A worker that watches no peer and serves no partition discards its agreed time. Like a new process, it raises no commit clock until it has compared its clock again.
  Following the host would not suffice there, because the worker would refuse a step of all clocks permanently.

**Tests.** The simulator has `slew_wall_clocks`. In `clocks::agreed_time`, `slewed_clocks_are_accepted_on_slow_links`, `drained_server_follows_a_slew_and_a_correction_and_can_serve_again`
and `isolated_or_paused_server_follows_a_slew` fail without the fix. `isolated_or_drained_server_adopts_no_step_of_its_clock` checks that it adopts no wrong clock.

## Cost and limits

One wrong clock is detected only beyond 10 ms plus the delay of the links. An isolated server adopts an error of 1 s after 1,000 s. The first partition on an idle worker waits for one round trip.
A slew of over 10 ms between two pings (2% on an idle cluster) is handled as a series of steps, each of which is followed after two round trips.

**A regression of this fix.** A model tester isolated a server while only its clock was slewed by 8%, and commit times then led by 2 s. Each turn had granted the tolerance anew. The drift now counts from the last
agreement that a sample supported (`worker_without_samples_follows_no_fast_slew`).

## Late pongs confirmed a fast clock

**Found by** a model tester of the core. One of three clocks was 0.5 s ahead. Commit times then led by as much, and `export --as-of` omitted 67 to 238 acknowledged orders.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| That server restarts before its network works. A plain restart of all servers did it in 2 of about 40 runs | The first ping waited for its connection, so its interval included the fast clock, and one such sample sufficed for the first agreement | A sample with a round trip above 10 ms counts for the first agreement only if its ping followed a pong of that peer | `ping_that_has_waited_for_its_link_confirms_no_fast_host` |
| One link of that server is delayed by 600 ms, or loses packets | A sample that permitted both the host's clock and the agreed time counted for the host, and outvoted a prompt peer | Once a sample has excluded the host's offset, such samples count for the agreed time, until the host's clock changes | `slow_links_do_not_restore_a_contradicted_host` |

**Cost.** On links above 10 ms, a new process serves one round trip later. A clock whose error no sample has ever excluded is adopted up to the delay of the links, as no measurement can show it.
The exclusions caused further bugs, and [a range has replaced them](exclusions-kept-correct-clocks-refused.md).
