# Blocked holds stopped other expiries, and the writes of other rows

**Found by** a model tester of holds. A transaction whose home had lost its quorum had locked the stock of 300 overdue holds. A hold of another item in that partition then never returned its unit.

**Cause.** A sweep takes 256 overdue rows. Those whose `on_expire` was blocked stayed and still used that budget, so each sweep took the same rows. With 255 of them, one other row expired in each sweep.

The fix showed a second fault. The sweep queues first for the rows of a blocked `on_expire`, and left out only the stalled row itself. If a hold updated two rows, every multi-partition write of the other
one failed with `conflict` for the whole outage.

**Fix.** A sweep continues behind the rows that a stalled intent blocks, and queues for no row of such an expiry. It still stays at one that a live transaction blocks, or overlapping guards would starve it.
A pass ends at the rows that expired after its start, so the skipped rows are visited again under any load.

**Tests.** `blocked_holds_delay_no_other_expiry` and `blocked_hold_delays_no_write_of_the_other_row_that_it_updates`.

**Cost.** Each pass tests every blocked hold, so 1,000 of them delay the other expiries of their partition by about 4 ms.
