# Repeated `Schedule` requests sustained a backlog

**Found by** a model tester of stress. After a pause of 2 s, a third of 5,000 interactive checkouts a second on 50 rows kept failing. It needed a machine without spare CPU time.

**Cause.** Every waiting transaction repeated its `Schedule` every 100 ms. A backlog of 13,000 sent 80,000 requests a second to one worker, which then granted fewer transactions than arrived.

**Fix.** A repeated request has eight times its wait so far as its timeout, up to half of the remaining time, which a silent scheduler could already cost.
The change is in the client, so clients of 0.2.0 still cause the overload.

**Results.** The simulator shows it once a KiB costs a worker 600 us. With 900 checkouts a second and a pause of 2 s, one run each:

| Factor | Repetitions a second, at most | Commits a second | Failures a second |
|---|--:|---|---|
| None | 20,600 | 290 to 540, for all 11 s | 300 to 600 |
| 2 | 4,700 | The backlog drained within 3 s | 0 |
| **8** | 2,900 | The same | 0 |
| 100 | 2,300 | The same | 0 |

**Test.** `backlog_of_a_pause_drains_although_its_requests_load_the_scheduler`. The tester's script gave no verdict, because the machine did not carry its rate before the pause.

## Frozen clients

A frozen client delayed others by up to 221 ms in the simulator, because grants expired only at ticks of 20 ms. They now expire at their deadline.

With longer waits, each queued request of a frozen client would get a lease of its own. So when a grant expires and its connection has no request younger than 100 ms, all of its requests end. A live client repeats them.

**Tests.** `scheduled_transactions_of_a_frozen_client_delay_others_for_one_lease` and `long_waits_of_a_frozen_client_at_the_scheduler_delay_others_for_one_lease`.

**Cost.** In a long queue, several clients that freeze together cost a lease each. Against a server of 0.2.0, a frozen client's requests there stay for up to a quarter of their remaining timeout.

On eight cores of a partly busy machine, the tester's script passed once with the fix, and once could not reach its rate. It has also passed on idle cores without the fix, so the scenario is the evidence.
