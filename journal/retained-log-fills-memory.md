# The retained log fills the memory

**Found by** model testers of the limits and of the recovery tools.

**Symptom.** With one server dead or slow, a backup into a slow pipe, or a reader that never advanced its streams, healthy servers
held up to 1.7 GiB for 24 MiB of data, and refused every insert with `out_of_memory`.

**Cause.** The bounds were 128 MiB per partition, 64 MiB per stream, and 256 MiB per worker for unresponsive followers only.
None followed the memory limit, and a large last entry of each partition counted toward none.

**Fix.** All entries that only followers or streams need share one budget: the server's free memory, from 1/64 to 1/8 of its limit. At half of
it a worker keeps nothing for unresponsive followers. Above it the worker halves its longest logs. A follower then copies an image, and a
stream aborts. A primary sends no entries behind trimmed ones that are unacknowledged, since they would only move into the connection's buffer.

**Tests.** The three scenarios `log_for_*_stays_within_the_memory_budget`.

**Cost.** On a small or nearly full server, a follower needs an image after a shorter absence, and a slow backup restarts streams sooner.
