# A copy without disk space fetched its image without a pause

**Found by** a model developer. A server whose disk was too small for its copies drew 120 MB/s from the others, without an end.

**Cause.** An exhausted log cancels the fetches. The next checkpoint cycle freed their parts, and they began again at once.

**Fix.** From the second such cancellation in a row, the worker starts no fetch for 100 ms, doubling up to 10 s.

**Test.** `copy_without_disk_space_pauses_between_its_fetches`: at most 3 fetches in 25 s, instead of 250.

**Cost.** After space is freed, a copy starts to catch up at most 10 s later.
