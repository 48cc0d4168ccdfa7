# An overloaded network collapsed

**Found by** a model tester of the test suite: `goodput_holds_when_the_network_is_overloaded` failed for 6 of 30 seeds.

**Causes**, from a trace of each request window and of the bytes by message type:

1. A window removed its limit when that was eight times the committed requests in flight, even while transactions waited for it.
   Seconds of backlog then left at once. In seed 8, a queue grew from 79 to 788 ms, which caused elections and resends.
2. A window took the queue that was still draining for a long path, and raised its target. It then kept the queue at that target, so the
   target never fell. With many clients, each raised its target in response to the others.
3. Only pongs started a limit, and a higher overload makes them later.
4. A limited link got too few pings to recover after a stall. The fix (9f2e36a) had been reverted because of the first two causes.

**Fix.** A limit remains while it defers requests. A target rises only if the delay has stopped falling, and falls again when the delay reaches
it, down to 1.5 times the shortest round trip. Three pings without a timely pong stop the growth of the requests in flight. 9f2e36a is restored.
Once a backlog sheds, it refuses all requests that have waited 200 ms: older ones had kept the newer ones from being refused for another 4 s.

| Simulator, commits a second, lowest to highest of 6 to 24 runs | Before | After |
|---|---|---|
| 4 servers of 1 MB/s, 3 clients, 6,500 offered | 268 to 2,120 | 1,896 to 2,099 |
| 20,000 offered | 0 to 1,709 | 1,678 to 2,030 |
| 24 clients (about 1,500 at 1,700 offered) | 784 to 1,414 | 1,434 to 1,562 |
| 10 ms between zones | 181 to 1,852 | 1,697 to 1,918 |
| 8 servers, 11,000 offered | 271 to 3,853 | 3,097 to 4,149 |
| 0.3 MB/s, 2,000 offered | 7 to 440 | 400 to 506 |

Seeds 1 to 40 of the scenario keep at least 95% of their capacity. Four real servers that shared 40 Mbit/s committed 4,275 a second of 8,000 offered, and 4,213 of
40,000; all failures were `overloaded`. c14ded4 committed 4,522 and 4,081, and so did not collapse there, but 864 requests of its second run failed with other errors. Each is one run.

**Tests.** `goodput_holds_when_the_network_is_overloaded` has its original bounds and seed, and two seeds that collapsed.
`goodput_holds_after_a_sudden_load_of_ten_times_the_network_capacity`, and unit tests in `request_window.rs`, `pacer.rs` and `backlog.rs`.

**Cost.** After a disturbance, a backlog leaves at a limit that at most doubles every 100 ms.

**Failed attempts.** Starting the target from the first round trip never limited a client that joined during an overload.
Counting every pong above the target as missing limited a path of 40 ms.

## A sudden load caused elections

**Found by** `goodput_holds_when_one_server_drains_a_sudden_load_slowly`, which failed after unrelated changes, at one of 21 seed offsets.

**Cause.** The requests that left before the windows closed delayed pongs beyond 600 ms, so servers suspected each other while their frames still arrived. That left partitions
without a primary at all 21 offsets, and 41 of 64 in the failing run. There, votes, repeated `Prepare`s and rejected appends kept one link saturated for seven seconds. No server was demoted.

**Fix.** A pong may take ten failure timeouts instead of three, while the peer acknowledges appends and the pongs of all peers are late.
A single slow server is suspected as early as before, because its peers answer each other promptly. So is a silent one, and one that receives nothing.

| Offsets 0 to 20, with and without direct attempts | Before | After |
|---|---|---|
| Offsets with a partition without a primary, sampled each second | 21 | 4 |
| Commits a second in the first five seconds | 417 to 1,854 | 872 to 1,882 |
| In the next five | 1,656 to 2,116 | 1,775 to 2,116 |

**Tests.** That scenario, and `pong_timeout_is_longer_while_all_pongs_are_late_and_appends_are_acknowledged`.

**Cost.** A primary whose own link is saturated resigns by itself up to 1.4 s later. Each acknowledged batch costs one more hash lookup.

**A failed attempt.** Requiring only the acknowledgements left every partition its primary, but would keep a single slow server for longer, and one of 42 runs committed only 1,329 a second.
One link's queue stayed near 900 ms there, and a client raised its target for it. The fix does not rule that out, but none of its 42 runs fell so low.

**What remained** were failovers in 4 of 12 seeds, in each of which one server was suspected while its frames still arrived. [Heartbeats](../../decisions/liveness.md) and a
[later fix](../release-0.3.0/draining-queue-caused-elections.md) ended them.
