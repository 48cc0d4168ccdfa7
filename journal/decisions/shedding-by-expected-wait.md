# Shedding by the expected wait

## Problem

A worker with over 4,096 queued requests shed those older than 200 ms, although their timeouts were seconds away. The start of a sale failed
2 to 27% of its requests, and a failover up to 10%, at rates that the cluster could serve.

## Options

| Rule | Result |
|---|---|
| Shed after 200 ms | In the simulator, two seconds at 1.5 times the capacity failed 30,489 of 100,000 requests |
| Queue until the deadline | An earlier experiment on real processes: no failure in 41 runs, but a p99 of 2.5 s under a lasting overload |
| **Refuse on arrival by the expected wait** | The same surge fails none. At three times the capacity, goodput is above 85%, every refusal takes under 0.5 s, and the p99 of the fourth second is under 200 ms |

The expected wait is the queue's length over the rate of completions. It may be a third of what the timeout leaves after the request's own run time.
Each refusal counts as half a queued request, so a lasting overload shortens the queue by itself, and a surge that is slightly too large loses little.

**Cost.** At the start of a real overload, admitted requests wait for up to that third. The rule has no fewer constants than the old one, and more code.

**On real processes the gain is not established.** With all servers and the generator on four cores of a busy machine, neither rule failed a request in
`bench failover --fault pause`. `bench sale-start --rate 330000` exceeded those cores: 15 to 31% failed before and 17 to 25% after, in three void runs each.
`bench overload` had 366,000 and 486,000 commits a second before, and 388,000 and 487,000 after, also void.

## Wrong guesses

- **A rate averaged over 100 ms.** Slow rounds admit in bursts, in which the queue grew to 3.5 s. The average now covers the whole backlog.
- **The rate of starts.** The first 4,096 start at once, which overstated a saturated disk's rate: 27 requests timed out, and none with completions.
- **Always queueing twice the in-flight limit.** That is three seconds on a saturated disk.
- **No shedding from the queue.** With timeouts of 500 ms, 600 of 270,000 outcomes were unknown. A request that arrives during an overload now waits for a quarter of its timeout at most.

## A worker that only read

Timestamps and deadlines lowered the capacity in `overload_with_a_migration_causes_refusals_but_no_election` by 4%, but its commits from 64,000 to 53,000.
Reading the requests now took all the time of the server with two primaries. A worker that is behind with reading admitted one request, so it committed nearly nothing.

| Change | Commits |
|---|---|
| A shorter refusal | 53,000. The simulator does not charge for responses |
| A test that measures its capacity (in 07418295, since removed) | 53,600. It passed, and hid the regression |
| 16 in flight while reading is behind | 54,500 to 57,100 |
| **32, the usual minimum** | 67,500 to 69,900. Pongs become late, so the clients' windows hold back the excess |

## A sudden overload of the disks

The limit from slow rounds multiplied the current count by the headroom of a round that had begun at a lower count, and then grew in the same update. It reached 1,389 where 300 met the target.
It now extrapolates from the earlier count. `sudden_overload_of_the_disks_causes_refusals_instead_of_timeouts` failed for 2 of 12 seeds before, and for 1 of 36 after, with 1.02% of unknown outcomes against a bound of 1%.

## Request windows

- Timely pongs doubled a limit whose requests all stalled in a server, and the next burst overloaded the network again. A full window now grows by at most what it has sent.
  At ten times the network's capacity, the two worst of 20 seeds rose from 581 and 1,343 commits a second to 1,645 and 1,739. The median stayed near 1,880.
- Beside a server with jitter, clients with under 20 requests in flight got a limit of 8. No limit now starts below 32.
  `commits_resume_in_time_after_a_failure_beside_a_newly_slow_server` failed at five or more of 60 offsets before. It failed at one of about 36 with this change alone, by 8 ms, and at none of 60 with the new shedding.
