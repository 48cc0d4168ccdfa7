# The loss of all copies raised no example alert

**Found by** a model tester of the operator's tools, who killed and restarted three servers with memory durability. Only `ready`, `/readyz` and `status` showed the outage.

**Cause.** `partitions{state}` counts copies, and none was left. No example rule used `ready`.

**Fix.** Two rules: no server holds a copy, and a server stays unready. They were not run in Prometheus.
A member of a cluster that has neither a copy nor the route to any primary also logs the error for a lost quorum, for all partitions. One that waits for its images has routes.

**Tests.** `loss_of_all_copies_meets_an_example_alert`, and `servers_that_have_lost_all_copies_log_the_lost_quorum`, which failed before.

**Failed attempts.** Counting members without a copy or a primary called 65 healthy partitions unavailable while they waited for their images, and such a count makes the log advise `recover`.
Also requiring a route without a primary counted none of the lost partitions, because an empty server does not know which ones it had.
