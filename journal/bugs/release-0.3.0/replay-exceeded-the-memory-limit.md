# A restart took twice the memory limit

**Found by** a model tester of the disks. After rows of five sizes were inserted and mostly deleted, a server that ran in 495 MiB under a limit of 700 MiB peaked at 1,530 MiB in every restart.

**Cause.** A page of the store serves one size class, and only a compaction frees partly used pages. Compactions began after the load, so the replay kept the pages of every row size in the log.

**Fix.** Above three quarters of the limit, a replay runs the compactions that are due between its segments.

**Test.** `reproductions/disks/replay_exceeds_memory_limit.py`.

**Cost.** Such a start visits every record once for each compaction.
