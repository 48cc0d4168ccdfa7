# A price list erased the other fields of its rows

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

A CSV import checks the stored rows, and then writes updates.

## Problem

A model tester built a shop from the manual, and imported `sku,price` over 100,000 stock rows. Each record was a `put`, so every other field
was gone. The command exited with 0, and `--dry-run` never contacted the cluster.

## Options

`--merge` is an `update` with `set`, and `--replace` a `put`. The question was how the default can refuse a file and also erase nothing in a race.
Only the last option was built.

| Option | Judgement |
|---|---|
| Read the rows, then `put` | Erases a field that is added in between |
| `put` on the condition of the version that was read | Fails on every row that checkouts change, and needs a second read or a version per row in memory |
| A new condition, "has no other fields" | Changes the protocol, and refuses the file after part of it is written, so the read is still needed |
| **Read the rows, then `update`** | Chosen. If the check passes, an `update` gives the fields that a `put` would. In a race it keeps the new field |

The check is part of the pass that already parses the file before the first write. It uses the loader, so it has its window, its retries, and its halving of a batch whose rows exceed a response.

**Cost.** An `update` keeps a row's expiry time, and of two records with one key it keeps the cells that the later leaves empty. `--replace` gives the earlier behaviour.

## Measurements

Seconds for rows of three fields, in three alternating rounds. Three servers with disk durability and the command shared four cores of a busy machine, so only the figures of one round compare, and only roughly.

| Import | 100 rows | 1,000,000 rows | CPU of the command, 1,000,000 rows |
|---|---|---|---|
| 4d95198, new rows | 0.28, 0.25, 0.34 | 5.3, 5.4, 3.8 | 4.2, 4.7, 3.8 |
| Default, new rows | 0.21, 0.23, 0.40 | 6.7, 12.5, 4.9 | 5.1, 5.4, 5.1 |
| 4d95198, existing rows | 0.09, 0.11, 0.19 | 12.7, 11.0, 4.7 | 6.4, 5.8, 5.2 |
| Default, existing rows | 0.13, 0.11, 0.33 | 13.7, 11.8, 6.0 | 8.2, 7.3, 6.9 |
| `--merge`, existing rows | 0.12, 0.13, 0.17 | 11.9, 10.4, 5.2 | 5.8, 5.1, 5.8 |
| `--replace`, existing rows | 0.11, 0.15, 0.27 | 11.3, 10.1, 4.7 | 5.9, 4.5, 5.5 |

The check costs about a second per million rows. A price list for 1,000,000 stock rows was refused in 1.3 s. Merging it took 2.4 s alone, and 3.8 s beside `flash-sale` at 10,000 transactions per second
on those rows (one run each). No transaction failed and the audit passed, but the median checkout rose from about 4 ms to 18 to 37 ms during the merge, and the slowest took 160 ms. The loader aims at 50 ms of queueing.

## Cells

| File | Was | Is |
|---|---|---|
| Counts like `12.0`, as a data frame with a missing value writes them | Floats, on which `add` fails | Integers, with a warning, because the column may be round prices |
| Only cells like `+12`, `012` or `" 12"` | Strings, silently | Strings, with a warning |
| `Subtotal,42` below 12 and 30 | A row | An error |
| `Summe,42` or `All hats,42` | A row, silently | A row, with a warning |
| The state `ID` with the key column `id` | Refused as a second header | A row, with a warning in the first 20 rows |
| `t`/`f` or `1`/`0` with the type `boolean` | Refused | Booleans |

A list of labels in more languages would never be complete, so every record is now compared with the sums above it. That cannot be an error: the rows 1, 2, 3 match, and so
did a test file by accident (5, 1, 6). The rule for the key column's name could not be deleted whole, because a title like `Sorted by,sku` would then become the header. It remains for a
record that starts with that name and has no digit in its key.

**Limit.** A subtotal with an unknown label gets no warning if it covers one row, or if one of its numbers is no sum, such as an average.

**Tests.** `data_commands::import_modes`, whose five tests of existing rows fail on 4d95198, and in `stampede-import` `column_of_whole_numbers_is_integer_or_gets_a_notice`,
`subtotal_with_any_label_is_named`, `value_may_equal_the_name_of_the_key_column` and `explicit_boolean_accepts_the_spellings_of_databases`.
