# `restore` skipped the limit of a silent server

**Found by** a model that read the code. With one server paused, `restore` loaded 180 MB although that server's disk allowed 12 MB. Five of eight partitions kept two copies, and inserts were refused.

**Cause.** The check passed over a server that did not answer within 2 s.

**Fix.** The planner's snapshot holds the last capacity that each server has reported, and the command checks a silent server against that.

A planner that was elected after the server fell silent had no such report. So from cluster version 2 it logs each capacity, and again whenever that has changed by a sixteenth.

**Rejected.** Refusing every restore beside a silent server: an interrupted one could not be completed after the loss of a server, and a shop would stay down while any of three servers is.

**Limit.** Nothing is known of a server that has never reported.

**Test.** `restore_checks_the_last_reported_limit_of_a_silent_server` and `next_planner_knows_the_capacity_of_its_silent_predecessor`. **Cost.** A few bytes for each server in a status, and one record for each.
