# An update with many additions stalled its worker

**Found by** model testers of the limits and of transactions. One update of 120,000 counters paused other writes for 17 s, and 16 additions to
each of 4,000 rows caused over 100 elections.

**Cause.** An update is charged one traversal of its row, but each addition searched the row from its start, on the primary and on each copy.

**Fix.** Fields and changes are both sorted, so each search continues at the previous field. A first attempt continued after the
replaced bytes, which can be only the first byte of an integer. The simulator's checker reported the lost additions.

**Test.** `additions_traverse_their_row_once` compares the processor time of `add` with that of `set`. For 16 additions to each of 1,000 rows the ratio
fell from 3.3 to 0.37. **Cost:** none.
