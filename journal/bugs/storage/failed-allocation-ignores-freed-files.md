# A failed allocation ignores freed files

**Found by** a model developer, in traces of [large transactions](overload-fills-the-disk.md#large-transactions) on a full file system. A server logged a write error and
truncated its sealed segments, although it had three spare files. Another program could then take that part of its reserve.

**Cause.** The writer chose a new file for the next segment while it had no spare one. A checkpoint freed files before that allocation failed, but the failure still counted
as a lack of space. The 100 ms between two attempts lie within that interval.

**Fix.** Such a failure is ignored if a spare file exists by then. The next preparation takes that file, and its own failure counts. The order of the file operations is unchanged.

**Tests.** `file_that_is_freed_during_a_failed_allocation_prevents_the_truncation` and `power_cut_after_a_failed_allocation_loses_no_batch`.

**Cost.** None is known.
