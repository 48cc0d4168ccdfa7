# The retained log fills the memory

**Found by** model testers of the limits and of the recovery tools.

**Symptom.** With one server dead or slow, a backup into a slow pipe, or a reader that never advanced its streams, healthy servers
held up to 1.7 GiB for 24 MiB of data, and refused every insert with `out_of_memory`.

**Cause.** The bounds were 128 MiB per partition, 64 MiB per stream, and 256 MiB per worker for unresponsive followers only.
None followed the memory limit, and a large last entry of each partition counted toward none.

**Fix.** All entries that only followers or streams need share one budget: the server's free memory, from 48 MiB to 1/8 of its limit. At half of
it a worker keeps nothing for unresponsive followers. Above it the worker halves its longest logs. A follower then copies an image, and a
stream aborts. A primary sends no entries behind trimmed ones that are unacknowledged, since they would only move into the connection's buffer.

**Failed attempt.** Fixed shares for the workers, and a minimum of 1/64. A model tester of the servers showed that a full server then had less than
one transaction per worker, so no backup completed. A worker may now use what the others leave.

**Tests.** The three scenarios `log_for_*_stays_within_the_memory_budget`, and `stream_of_a_full_server_may_use_the_budget_of_idle_workers`.

**Cost.** On a small or nearly full server, a follower needs an image after a shorter absence, and a slow backup restarts streams sooner.
