# The loss of all copies raised no example alert

**Found by** a model tester of the operator's tools, who killed and restarted three servers with memory durability. Only `ready`, `/readyz` and `status` showed the outage.

**Cause.** `partitions{state}` counts copies, and none was left. No example rule used `ready`.

**Fix.** Two rules: no server holds a copy, and a server stays unready. They were not run in Prometheus. The log still has no `ERROR` for this case.

**Test.** `loss_of_all_copies_meets_an_example_alert`.

**Failed attempts.** Counting members without a copy or a primary called 65 healthy partitions unavailable while they waited for their images, and such a count makes the log advise `recover`.
Also requiring a route without a primary counted none of the lost partitions, because an empty server does not know which ones it had.
