# A commit after a cut showed a commit time before it

**Found by** a model tester of captures. With one clock 8 ms ahead, 4 of 25 backups lacked a row whose commit time preceded their printed time.

**Cause.** The close of a cut raises the slower clocks to it, so their next commits are nanoseconds later. Commit times are truncated to microseconds, and cuts are multiples of 2^22 ns.

**Fix.** No worker issues a timestamp in the rest of the microsecond after such a multiple. That advances a clock by at most 1 µs in 4 ms. An uncertified cut is an arbitrary timestamp, and can still share its microsecond with a later commit.

**Test.** `commit_after_a_cut_has_a_later_microsecond`. The tester's script then found 0 of 25.

**Cost.** Not measured. A commit time can be 1 µs later.
