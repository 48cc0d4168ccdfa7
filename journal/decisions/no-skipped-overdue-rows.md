# A row exists until the log deletes it

Date: 2027-01-10. Area: transactions. Rule: R43. Status: current.

No reader omits an overdue row by its own clock. A scan deletes such rows first, which is slower behind a mass expiry.

## Problem

Three readers treated an overdue row as absent without deleting it: a scan behind 1,024 overdue rows, a table scan and an export. An `on_expire`
had to agree with each of them about whether its target still existed. The primary therefore kept the skipped ranges in memory, and each page of a
table scan searched for the first overdue hold. [Two fixes](../bugs/release-0.3.0/on-expire-added-to-a-skipped-row.md) left two cases open: a new
primary lacked the ranges, and an export omitted a target that outlived its hold. In both, an addition was lost with a row that had been shown as absent.

## Options

| Option | Result |
|---|---|
| Log the skipped ranges | Not built. It needs a new replicated record, which every write of a row must split, and it does nothing for exports |
| Skip only rows that expire before the first overdue hold | Not built. Finding that hold behind a million rows needs a second expiry index, and the ranges stay |
| A new primary deletes every overdue target first | Built for 0.3.0 and removed: it created 67,000 of 100,000 targets again, without a lifetime |
| Delete through the log, and skip nothing | Chosen |

## Choice

A scan deletes the overdue rows that it meets, like any other request. A table scan runs one sweep before each page if a row is overdue, and
returns the rows that are left with `ttl_ms` 1. An export returns every row of its cut. That removed the ranges, their test in each write of a row,
the rewriting of scans in intents, the search for holds, and the set of prepared keys in a snapshot. A scan with a limit of 0 in a stored intent still only locks its range.

## Cost

A scan waits for the deletion of the overdue rows in its own range, at about 400,000 a second. In the simulator, 200,000 rows take 0.4 to 0.5 s, where
skipping took under 0.1 s. For a million, [an earlier measurement](../bugs/budgets/simultaneous-expiry.md#a-scan-waited-for-the-deletions) of this design on real processes gave 2.4 s,
against 0.5 to 0.7 s with skipping. Only a partition key whose rows expire faster than the sweep deletes them is affected, and no other request waits.
Deleting a run of rows with one entry and one timestamp would shorten that, and has not been tried.

## Tests

`on_expire_creates_a_row_that_a_scan_has_shown_as_absent` contains the former expected failure, and `table_scan_agrees_with_later_reads_about_an_overdue_target`
covers table scans. The mutations are `scan-skips-overdue-rows` and `table-scan-runs-no-sweep`.
