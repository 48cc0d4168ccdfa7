# A backlog of additions to hot rows deposed the primary at each read

**Found by** a model tester of reads. With 6 million queued additions to 50 rows, a consumer received nothing in 40 s, and the primary changed about 15 times.

**Cause.** The row after a change is computed by undoing all later additions to it (R26). The first page did that for the whole backlog in one turn, which outlasted
the failure timeout. Each new primary started again.

**Fix.** One request undoes at most 65,536 additions. The index keeps the partial sum of the unfinished row, and the page ends before that change with `has_more`.

**Test.** `rows_of_a_long_backlog_of_additions_take_several_requests`, which failed before the fix. The tester's script passes on a debug build on a busy machine, where
the primary still changed once. It has not been run on a release build.

**Cost.** The first pages of such a backlog are short or empty.
