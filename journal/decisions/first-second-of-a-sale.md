# The first second of a sale

Date: 2027-01-09. Area: replication and placement. Status: current.

Detection in samples of 10 ms, and handovers before copies.

## Problem

The first move started about 300 ms after a load step. Saturation needed a busy fraction that is smoothed over 200 ms, and then 100 ms of queue.
The first plan could also start copies from the saturated worker, and a partition cannot be handed over while it is copied.

## Changes

- **Detection** uses samples of 10 ms: idle time, queue delay and commit rate. After a step in that rate, 25 ms of pressure suffice. A stall is no step, so it still needs 100 ms.
- **The plan predicts each worker's rate** from the partitions' rates and their intended placement, backups included. That replaced the list of moves in flight and the 250 ms of settling.
- **Handovers come first.** A copy starts only when none helps, and once the overload has lasted as long as the copy will take at the measured rate.
- **The copysets stay as they are.** The benchmark took a server's first six partitions, which are in one block and so in one copyset. Hashed keys are not.
  A one-worker server already has two copysets, and from two workers on, one copyset has six workers. The benchmark now spaces its partitions. What wider copysets cost in batching was not measured.

## Results

`stampede bench sale-start --duration 3 --stock-rows 100000 --shoppers 100000` on an otherwise idle 32-core machine: six one-core servers, disk durability, no profile-guided build, three alternating runs.
`--variant unbalanced` gave one server's capacity once: 154,000 tx/s, and 74,000 of the production mix. The rates are 1.5 times that. Both builds have the new benchmark.
The new one also has [moves without a comparison](moves-copy-the-replaced-member.md), so only the times before the first copy isolate the balancer.

| Mix, variant | Build | Checkout p99 first below 20 ms, s | `rebalance_ms` | Failed |
|---|---|---|---|---|
| Flash, `backups` | 38f0adf2 | 0.5, 0.4, 0.6 | 500, 500, 900 | none |
| | New | 0.2, 0.2, 0.2 | **never** | none |
| Flash, `no-copy` | 38f0adf2 | 0.8, 0.9, 0.8 | never | none |
| | New | 0.2, 0.3, 0.4 | 2,500, 1,700, 2,000 | none |
| Production, `backups` | New | never, 2.5, never | never | none |
| Production, `no-copy` | New | never | never | 0.02%, none, 1.6% |

The targets of 0.5 s and 1.5 s are missed.

- With `backups` the backlog ends sooner, but the p99 of each later 100 ms was mostly 8 to 19 ms, against 6 to 13 before. **The cause is not known**, and the order of the runs was always the same.
  The measured build still had the rule of the mean below.
- 111,000 tx/s of the production mix is about what six cores carry in a steady sale, so placement alone is unlikely to reach the bound. Copies then add load to a saturated cluster.

## Wrong guesses

- **The mean as a second measure of a typical worker** (fb17a60b, removed in e016388f). One idle server lowered it so far that the burst after a stall of 30 ms started a handover, in 9 of 12 seeds.
- **Detection in 40 ms means a handover within 100 ms.** In the simulator it does not. By reading the code, the report and the handover take about six turns of the saturated worker, of up to 20 ms each.

## Spreading keys, and the headroom

Both are pure functions of the status, so the planner has no new request. The first plan of `balance spread` visited partitions in a fixed order, and put two copies on one server.
It now always relieves the busiest worker. The headroom scales the busy fraction linearly, which errs high because batches grow with the load. It was checked only in the simulator.
