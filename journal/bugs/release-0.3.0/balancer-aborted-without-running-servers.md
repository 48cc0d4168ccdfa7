# The planner's server aborted while it counted every server as down

**Found by** a model that traced two failures of `changed_byte_reaches_no_copy_no_client_and_no_export` on an overloaded machine. With `nice -n 15` at a load average of 130, a server aborted in two of six runs.
Version 0.2.0 has the same code.

**Cause.** The balancer decides up to 25 ms after the report of an overload, and compares with the median worker of the running servers. If the planner stalls in between, every report can be overdue,
its own server's included. A suspected server has only 750 ms to report. The balancer then took the median of an empty list.

**Fix.** That median is infinite, and no server that is down receives a move. The planner's other medians already require several servers.

**Test.** `decision_moves_nothing_if_every_server_is_down`. A scenario that paused all servers for 5 s did not reach the bug.

**Cost.** Nothing measurable: one comparison for each decision.

**The other four runs** timed out before the cluster was ready, as did six of six such runs after the fix, of which none aborted. Their servers reported stalled threads, or suspected each other after silences of over 200 ms.
All traffic of that test also passes one unoptimized relay thread. So it needs a machine that schedules each thread within the failure timeout. At normal priority it passed five of five runs.
