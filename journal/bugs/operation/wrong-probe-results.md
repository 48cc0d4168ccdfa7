# Wrong results of `/servingz` and `/readyz`

**Found by** a model tester of placement.

**Symptom.** An isolated server without copies answered `/servingz` with 200. With a failure timeout of 100 ms or less, an idle cluster was degraded and never ready.

**Cause.** A server monitored only the peers with which it shared a partition. A follower was current only for five failure timeouts after an acknowledgement, but an idle primary sends a round every 500 ms.

**Fix.** A server that watches no peer pings up to six with each report. A follower stays current for at least two keepalive intervals.

**Test.** `server_without_copies_is_not_serving_while_it_is_isolated` and `idle_cluster_with_a_short_failure_timeout_stays_healthy`.
