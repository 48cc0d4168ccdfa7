# Overload fills the disk with log

**Found by** a model tester of the storage.

**Symptom.** 900 clients that each set one field of a 1 MB row filled three file systems of 487 MiB with the log of 57 MiB of data.
The servers exited and could not start again. With `--disk-limit` two servers exited for their backlog, and with ample space the log
reached 36 times the data. On a file system that another program had filled, the third restart was fatal.

**Causes.**

- Admission counted requests, but a request of 100 bytes can log a megabyte. Nothing limited what followers log.
- Checkpoints got no budget while requests queued, and at most 128 KiB in a turn that logged 8 MiB.
- The space sample was skipped while a worker's status was stale, as it is in long turns.
- A cycle could start only with the first write to a segment, which after a restart precedes the first sample.
- A restart forgot the order of an interrupted cycle, so it repeated the finished checkpoints before it freed anything.

**Fix.** The writer computes a `LogPressure` after every change, from its backlog and from the space that the rest of a cycle needs. Primaries defer
writes beyond their share of its credit. Followers drop entries earlier, and catch up afterward. Uncommitted entries, which a checkpoint
writes again, have a budget per server. Logged bytes always pay for their share of the checkpoints, and a sample can start a cycle.
Only a stalled disk is abandoned for its backlog.

A log that has no file left truncates its sealed segments and continues in shorter ones. No segment can be dropped before a checkpoint
replaces it, so a directory in which that space cannot hold the rest of a cycle still needs free space. That remains open
(`log_whose_segments_fill_the_file_system_starts`): clusters that the previous release had filled with this load did not start in 2 of 2 runs, and did with
180 MiB more. Thirty crashes in a row on a full file system did no harm. With transactions of 7 to 14 MB on a file system that another
program has filled, servers still run out of segments and need the truncation. Every such run ended ready, and the cause is not traced.

**Rejected.** A notice that makes primaries wait for a congested follower: one slow disk would then limit every partition that it holds.
Enforcing a `--disk-limit` below five times the data: every cycle then cancelled the running fetch, and 4 of 1,500 random runs never recovered.

**Tests.** The first four scenarios of `log_space` and its random runs, `idle_log_completes_a_cycle_after_each_restart_on_a_full_file_system`
and `log_without_a_spare_file_continues_in_the_unused_ends_of_its_segments`.

**Cost.** A saturated disk gives a fifth of its bandwidth to a running cycle. A primary whose disk is slow, but not stalled, writes no faster than
that disk once its backlog has 128 MiB; it used to exit. While a cycle needs all remaining space, writes wait for it.
