# Damage to the last writes looks like a torn write

**Found by** a model that read the journal for admitted losses.

A server drops its last writes without a report if they are damaged within 20 ms of a crash, or are missing while the watermark is unreadable (that case logs an error). They may have been acknowledged.

**It loses no commit.** The result is a slightly old disk, which R5 and R6 assume of every restarted server. If the partition kept its quorum, the server catches up before it counts. Otherwise the election needs
all three servers, and the other holder of the commit refuses every shorter log. `damage_that_is_taken_for_a_torn_write_loses_no_commit` damages the last record on either holder, and starts the two copies without it first.

The commit is lost only if both of its holders lose it, which P1 excludes. With `recover --trust-disks`, the other holder may instead be gone for good; the command names an old disk as its risk.

**Why it cannot be reported.** A power cut in the middle of a write leaves the same bytes, on two servers at once, and the partition must then resume by itself (P6). Telling the cases apart takes a second sync, of the
watermark, before each acknowledgement, and damage can hit that too. Counting an unreadable watermark as the loss of every copy would need `--trust-disks` after a power cut, and protect no commit that the election does not.
