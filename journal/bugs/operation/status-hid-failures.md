# `status` hid failing checkouts, closed partitions and an unreachable server

**Found by** model testers of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| Interactive checkouts on five rows took 2.7 s and 38% failed, while `status` showed 107 ms and few failures | A client repeats its `Schedule` request every 100 ms, each was measured alone, and it gives up without a request that says so | A repeated request continues the trace. A wait that is not repeated within 200 ms counts as `conflict` |
| The scheduler's partition was the hottest | It handles those requests | A status subtracts them. The balancer still counts them, because they are load |
| After an interrupted restore, partitions that refused everything were `healthy`, and `/readyz` was 200 | No report carried that state | They are `unavailable`, with the next step, and their servers are not ready |
| A server that accepted no connection was `up` without a problem | Only its own `/readyz` knew | It reports that, and the status has a warning |
| "Memory" was half of what the limit counts | It was the size of the replicas | It is the resident memory |

Clients of the previous release decode reports and snapshots, so the new figures trail both, and an awaited restore is a `failure` with a reserved move id.

**Test.** `overloaded_interactive_checkouts_show_their_waits_failures_and_rows`, `partition_that_awaits_a_restore_is_unavailable` and
`primary_that_accepts_no_connection_commits_and_is_not_ready` failed before. `status_has_the_resident_memory_and_names_an_unreachable_server` needs the new fields.

**Cost.** Each report and readiness check looks up one record per partition; that was not measured. A client that bypasses a slow scheduler after
an overdue wait counts as one `conflict`, even if it then commits.
