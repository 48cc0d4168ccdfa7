# One scheduler for each worker

Date: 2027-01-09. Area: limits, interfaces and operation. Status: superseded by [turn-budget-and-wait-limit](turn-budget-and-wait-limit.md).

One controller derives the limits and the refusals from the rates of arrivals and completions. It replaced [refusal by the expected wait](shedding-by-expected-wait.md).

## Problem

Seven adaptive limits could act on one checkout: two client windows, the limits by CPU time, by round latency and by turn time, and two limits on `Prepare`s. Each had its own measurement.
Five queues had their own rules for refusing work. Refusal [by the expected wait](shedding-by-expected-wait.md) let the queue of a real overload grow to a third of the timeout, and contended
transactions were refused only after about 5 s.

## Design

| Part | Rule |
|---|---|
| Controller (`stampede-pacing/src/admission.rs`) | Measures arrivals and completions. A sample ends once as much has completed as is in flight, so the batches of slow rounds do not bias it |
| Limit in flight | The completion rate times a target latency: 80 ms on a busy worker, and up to an eighth of the remaining timeout as the worker becomes idle. It is at least 80 ms of the highest recent rate |
| Budget of a turn | The completion rate times 20 ms |
| Refusal | An overload starts when the queue delay reaches `2/3 x timeout x (2 - load)`, and at least 100 ms. `load` is the arrival rate over the highest recent completion rate, the lower of two intervals of 150 ms, and between 1 and 2. It also starts when a backlog still grows after 2/3 of the timeout. The queue is then cut to 100 ms, until an interval has no refusal |
| Queue | One deficit round robin over connections and classes, charged by size. It also holds the metadata requests and those of clients that read slowly |
| Large executions | A turn that has spent its budget is followed by as much time without any |
| Client | One window for each server. Its backlog has the same refusal rule |

A stall has no load above 1, and a burst has it for one interval, so both queue. In the simulator, three times the CPU's capacity is refused within half a second.

The contended tasks keep their own queue at the home, because only a plan names the participants, and because they start in rank order. It has a second instance of the controller, charged by participants.
The credits for log bytes and the budget for large results are unchanged.

## Results

The overload code, without its unit tests, went from 2,128 lines and 73 constants (21 durations) to 1,999 and 52 (16).

Simulated, one run each unless stated, in commits a second. The basket rows have six servers and half reads. All are of the first version, 5d121449, or of its prototypes.

| Load | Before | After |
|---|--:|--:|
| CPU-bound with round trips of 40 ms, 4,000 offered, capacity 3,000 | 2,300 | 2,790 |
| Baskets of 20 rows, 20,000 offered | 8,860 | 13,050 |
| The same with 2% interactive, 30,000 offered | 8,800 | 12,000 |
| Baskets of 2 to 200 rows, 8,000 offered | 4,880 | 6,730 |
| Baskets of 2 to 60 rows, round trips of 8 ms, 6,000 offered | 3,790 | **2,160** |
| Links of 1 MB/s, 4 servers, 3 clients, 6,500 offered; checkout p99 | 1,790; 3.3 s | 1,910; 0.4 s |
| 24 servers, 6 clients, 20,000 offered; failovers | 4,860; 25 | 10,000; 0 |
| 4 servers, 100 clients, 6,000 offered | 1,100 | **930** |
| 4 servers, 3 clients, 20,000 offered: seeds with an election | 4 of 8 | 0 of 16 |

**Costs.**

- Where locks and slow rounds are the limit, additions and reads commit in groups that grow with the backlog. The former backlog of several seconds so committed more than one of 100 ms. A queue of 300 ms gave 2,360.
  Those samples last for hundreds of milliseconds, so the first refusal comes after one to two seconds. With 6,000 baskets a second, the median was 1,040 ms at 1.2 s, and under 500 ms from 2 s on.
- An overload below twice the capacity looks like a surge that will drain. Its queue first grows to the threshold, and is then refused at once.
- `sudden_load_of_ten_times_the_network_capacity_causes_no_election` also needed a change of the failure detector. The long pong timeout now lasts while every peer has had a late pong in the last two seconds,
  not only while all are late. That also lowered the failing seeds of `commits_continue_beside_slow_inbound_links_with_equal_queues` from a third to about one in a hundred, or the clients' new pings did: the two were not separated.

## Real servers

Three servers of two workers with disk durability on 32 cores, `stampede bench overload` and the sales with `--duration 3`. Each cell is one run: commits a second, and the checkout p99.

| Version | Production mix, 360,000 to 480,000 offered | Flash mix, about 2 million offered | Flash mix, 900,000 offered |
|---|---|---|---|
| Before (7ca26181) | 119,000; 2.7 s | 517,000; 1.8 s\* | 615,000; 0.5 s |
| First version (5d121449) | **63,000**; 0.8 s | 487,000; 0.13 s | 508,000; 1.0 s\* |
| Flows visited every 4 ms instead of three times in each pass | 105,000; 1.8 s | | 444,000; 0.9 s |
| And a target of 80 ms instead of 20 in an overload | 119,000; 1.9 s | | 504,000; 2.0 s\* |
| And 160 ms outside one | 123,000; 2.6 s | | 442,000; 2.0 s\* |
| And reading comes first only from a socket delay of 200 ms instead of 20 | 202,000; 2.8 s | | 536,000; 1.5 s\* |
| **Final (45d095f0)**: 80 ms in both cases, and the floor from the capacity | 210,000; 2.8 s\*, and 280,000; 2.2 s | 484,000; 1.1 s\*, and 580,000; 0.9 s | 680,000; 1.0 s\*, and 601,000; 1.4 s\* |

\* The generator lagged. Only the first two rows differ by the scheduler alone: the later ones include other speed work, and the last ran on a contended host. In an overload fewer than a fifth of the commits are checkouts.

The simulator had not shown the first version's collapse. Reading, replication and other homes' transactions make a real worker's turns long, so its latency exceeded the target at any limit.
Traces showed workers at the minimum of 32 in flight, with 400 to 800 commits a second.

**The p99 of a real overload remains a miss.** The probable cause, not traced, is that a client's backlog and the worker's queue share the excess, so each sees less than twice its capacity and keeps queueing.
Passing a worker's overload to the backlogs of its clients was not tried.

With the final version, `bench failover` failed no request at 350,000 a second of the flash mix. At 75,000 of the production mix, a kill failed none and a pause 0.01%. One of those four runs was back within the bound, after 1.9 s.

## The window of a saturated worker

The target of 80 ms also applied to contended `Prepare`s, which hold locks. In the simulator, one second of a long overload had 3,737 commits, and a burst took 1.1 s to drain.
Each row has the six seeds of `goodput_of_contended_transactions_is_level_during_a_long_overload`, and one burst.

| Change | Worst second | Burst |
|---|--:|---|
| **A quarter of the controller's limit** | 6,158 | Recovered in time |
| The earlier, shorter timeout of reads without locks | 6,151 | Recovered in time, with 164 refusals |
| A longer timeout of those reads, and four times their parts | 3,144 | Recovered late |

The effect on real servers is unmeasured.

## What failed

| Attempt | Result |
|---|---|
| The latency target alone for contended tasks | At 8 ms round trips it shrank the groups, and with them the rate: 1,200 instead of 1,970. The window still halves when waiting causes more messages than voting, and the controller bounds it only on a saturated worker |
| A target that jumps at 80% busy | One period below that admitted eight times as much: 530 commits a second instead of 4,880. It is now continuous |
| No bound on reads without locks | 13,950 at 20,000 offered, but 4,000 at 30,000: reads timed out and ran again with locks |
| Charging their parts to the worker's limit instead | 890 to 10,160 over four loads, each below the bound on parts |
| A bound of 512 parts, as before | After a burst, reads took locks and sustained the backlog. That was the failure of `random_baskets_at_half_their_capacity_recover_from_a_burst`. It is now 2,048 |
| Counting transactions that await votes on an idle worker | Those for a failed server filled its limit |
| Deleting the client's total window, and nothing else | 24 clients fell from 1,510 to 460 commits a second. No link reached 32 requests in time, and each kept 8. The late links now share both numbers, and a link is pinged as soon as its responses are late |
| A window of 1 for every late link | One server with jitter paused commits for 2 s |
| Waiting only for the home's window | The other homes' checkouts kept the hottest server's link 630 ms behind. A transaction now waits for the window of a participant whose round trip is over twice the target. Choosing a window four times smaller refused too many checkouts, and eight times allowed an election |
| A shorter client window, whose target is an estimated base delay plus 40 ms | 1,300 to 1,910 over eight seeds, against 1,820 to 1,960 over sixteen |
| A quantum of 11 requests | At 2 ms for each, a quiet connection waited 150 ms, and one of 200 failovers took 1.15 s. It is now three |

## The queues that hid an overload

With 450,000 a second of the production mix offered to three servers of two workers, the median checkout took 150 ms and the p99 2.5 s. After the load had fallen to 75,000, the servers committed 140,000 a second
for 2.5 s more. So about 160,000 requests had waited where nothing refused them.

| Suspected place | Change in b47b83d1 |
|---|---|
| The requests that one worker forwards to another left that queue at 64 KiB a turn, and could fill 32 MiB. The scheduler saw neither their rate nor their number | A turn takes at least half of them |
| A client's backlogs and the worker's queue each saw less than twice their capacity | A server's refusal starts the overload of that backlog, and so does the overload of another backlog |
| 320 clients have a budget of 32,000 retries a second. In a run on four cores, one checkout in a hundred took 18 attempts | After 200 ms, a shed request is retried only while three quarters of the budget are left |

**All three were removed again**, by "Let each queue judge its overload alone again". In three runs the median fell to 105 ms, but the p99 stayed at 0.6 to 2 s, and the goodput was 159,000 to 220,000 a second, against 310,000 in one run before.
Those runs were not alternated, and had a slower host, an outdated profile and other changes, so they prove neither a gain nor the loss. The changes were not measured separately.

A backlog that had lasted for two thirds of the timeout started an overload by arrival rates from before that instant, so a surge of exactly that length was refused as it ended. It must now grow for one more interval.

None of this changed `triple_load_of_contended_transactions_is_refused_within_half_a_second`, whose median still reaches 1.4 s.
