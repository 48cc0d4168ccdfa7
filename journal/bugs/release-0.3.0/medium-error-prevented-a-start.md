# A medium error in one block prevented every start

**Found by** a model tester of disk faults. With one unreadable sector under its log, a server exited three times with `No data available (os error 61)`.

**Cause.** The start took only `EIO` for a damaged block. Direct reads on ext4 return the block layer's own code, which is `ENODATA` for a medium error.

**Fix.** `ENODATA`, `EILSEQ`, `EBADMSG` and `EUCLEAN` count as damage too, so the server fetches the affected partitions.

**Test.** `medium_error_damages_a_block_and_a_lack_of_memory_does_not` failed before. The tester's script could not be rerun: on Linux 7.3 its loop device turns `ENODATA` into `EIO`.

**Cost.** None.
