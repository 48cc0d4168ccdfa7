# Rows that expired together stalled every server

**Found by** a model tester of the limits: 2.4 million rows paused other writes for 1.5 s, with 4,550 elections.

**Cause.** A sweep was bounded per partition and by rows, and one turn ran the sweeps of all partitions.

**Fix.** Sweeps of rows and of idempotency keys are charged to the turn's budget by their bytes, and wait while it or the log's credit is spent.

**Test:** `rows_that_expire_together_are_deleted_in_several_turns`.

**Cost.** A worker deletes at most about 400,000 rows a second, so memory is freed later. No request sees an overdue row.

## A scan waited for the deletions

**Found by** a model tester of transactions: a scan behind a million overdue rows took 2.4 s.

**Cause.** A scan deleted each overdue row before it answered, so that no later primary with an earlier clock could return it.

**Fix.** A logged clock proves the same. A scan that meets 1,024 overdue rows records the range around them, within the turn's budget, logs the
clock and skips each range that has no lock. A write splits its range. Visiting the rows again in each scan was rejected: one step would be unbounded.

**Tests:** `large_transactions::mass_expiry`.

## A participant's scan still waited

So did a scan in a reservation, and one among overdue rows that alternate with live ones: 420 to 440 ms for 200,000 rows in the simulator.

**Causes.** Its range lock would have kept the skipped rows alive. An intent that holds operations runs them again, at its commit and on a new primary, and would
have ended its page and its lock among those rows. And each step recorded one range, of at most 32.

**Fix.** A range is recorded only while it is unlocked, and with a logged clock. From then on its rows count as deleted, whatever locks follow, until the primary
resigns. An intent logs such a scan with its exact range and a limit of 0, which only locks. A step records every run of 16 or more overdue rows that it passes.
A table scan now shows an overdue row only under a write lock, as an export does. A sweep visits at most 32,768 locked rows.

**Tests:** `large_transactions::mass_expiry`, with a new primary and a backup while the intent is pending.

**Cost.** The first scan still visits each row once, at 130,000 rows every 20 ms, and deletes up to 15 rows for each that it returns. A new primary does not know the
ranges, so until the intent ends, a request for a skipped row waits. Earlier commands reject a backup with such an intent.

## A scan missed a committed row

A model tester of that change had five transactions each insert into a range that its scan had found empty. A new range had enclosed one whose rows were all deleted,
the lookup found only the inner one, and so a put split neither. A new range now replaces those that it encloses
(`put_is_visible_after_a_range_has_enclosed_an_empty_one`, which failed before). No release had this bug.

## Locked rows blocked the sweep

**Found by** a model that read the code. In the simulator, no later row was deleted while an intent locked 190,000 overdue ones.

**Cause.** Each sweep started at the earliest row and visited at most 32,768.

**Fix.** A sweep that reaches that limit leaves a cursor for the next. The first to reach the last overdue row resets it.

**Test:** `mass_of_locked_overdue_rows_does_not_block_the_deletion_of_later_ones`, which failed before.

**Cost.** Each 32,768 locked rows delay a deletion by one sweep period of 100 ms, now also that of an earlier row.
