# Servers exited when another program used up the inodes

**Found by** a model tester of the disks. Commits stopped after 150 MB of log, and all servers exited because they could not create a file.

**Cause.** The sample of the free space counted only blocks. So the log planned to grow by 256 MiB before its next cycle, and its spare files ran out first.

**Fix.** The free space is at most one file of the pool for each free inode.

**Test.** `free_space_is_limited_by_blocks_and_by_inodes`.

**Limit.** A quota that `statvfs` does not report is still not seen. That case was not tested.

**Cost.** Not measured. With few free inodes, the log starts its cycles earlier.
