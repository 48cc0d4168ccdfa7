# `restore` skipped the limit of a silent server

**Found by** a model that read the code. With one server paused, `restore` loaded 180 MB although that server's disk allowed 12 MB. Five of eight partitions kept two copies, and inserts were refused.

**Cause.** The check passed over a server that did not answer within 2 s.

**Fix.** The planner's snapshot holds the last capacity that each server has reported, and the command checks a silent server against that.

**Limit.** A planner that was elected after the server fell silent has no report, so no running process knows the limit. Refusing every such restore was rejected: an interrupted one could not be completed after the loss of a server.
So was refusing only a new one: it would keep a shop down while any of three servers is, although servers usually have equal limits, and an exceeded one loses no row.
A fix needs the limits in the planner's replicated state, which changes its format. `restore_skips_silent_planner.py` shows the case.

**Test.** `restore_checks_the_last_reported_limit_of_a_silent_server`. **Cost.** A few bytes for each server in a status.
