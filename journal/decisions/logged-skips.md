# A reader omits an overdue row only through the log

Date: 2027-01-10. Area: transactions. Rule: R43. Status: current.

A scan that skips overdue rows logs one clock for their group. Table scans and exports omit no other row that is still stored.

## Problem

Three readers treated an overdue row as absent without deleting it: a scan behind 1,024 overdue rows, a table scan and an export. An `on_expire`
had to agree with each of them about whether its target still existed. The primary kept the skipped ranges in memory, and each page of a
table scan searched for the first overdue hold. [Two fixes](../bugs/release-0.3.0/on-expire-added-to-a-skipped-row.md) left two cases open: a new
primary lacked the ranges, and an export omitted a target that outlived its hold. In both, an addition was lost with a row that had been shown as absent.

## Options for scans

| Option | Result |
|---|---|
| Delete through the log, and skip nothing | Built in commit 4464e8c4, and removed in 4571bd56. It deleted the ranges and their special cases, but a scan waited for the deletions, at about 400,000 rows a second. 200,000 rows missed the tests' bound of 0.1 s in the simulator, and needed one of 0.5 s. [An earlier run](../bugs/budgets/simultaneous-expiry.md#a-scan-waited-for-the-deletions) of that design took 2.4 s for a million, against 0.5 s |
| Log each range | Not built. Ranges overlap after a change of primary, and every write of a row would have to split a replicated record |
| Skip only rows that expire before the first overdue hold | Not built. Finding that hold behind a million rows needs a second expiry index, which every hold would pay for |
| One clock for the partition | Built for 0.3.0 and removed: any scan or change of primary created 67,000 of 100,000 targets again, without a lifetime |
| One clock for each group in which a scan skips | Chosen. It costs nothing unless a scan skips |

## Choice

The entry that logs the partition's clock for a skip also stores it under the group, which is a table and a partition key. An `on_expire` deletes a target of that group first if it had expired by then.
That covers more rows than were skipped, but each of them is overdue, and a `get` would have had the same effect. The ranges remain a cache of the primary. A later skip deletes the records that no row is older than.

A table scan runs one sweep before each page if a row is overdue. It returns the overdue rows that are left with `ttl_ms` 1, unless they are skipped, and so does an export. That removed the search for holds
and the test of locks from each page. A first version let an export return skipped rows too, beside the transaction that had seen them as absent. `backup_settles_an_intent_that_has_skipped_rows` caught that.

## Cost

On real processes, a scan 0.2 s after the expiry of a million rows took 0.38 and 0.38 s, against 0.31 and 0.40 s with release 0.3.0, in alternating runs on three cores of a busy machine.

## Tests

`earlier_on_expire_creates_a_row_that_a_scan_of_the_former_primary_has_skipped` was the expected failure, and `table_scan_agrees_with_later_reads_about_an_overdue_target`
covers table scans. Their mutations are `skip-is-not-logged` and `table-scan-runs-no-sweep`.
