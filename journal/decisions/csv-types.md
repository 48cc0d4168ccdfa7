# Types and exact cells in CSV import

Date: 2027-01-08. Area: limits, interfaces and operation. Status: current.

Input is kept exactly, or refused by name.

## Problem

Types were inferred from the first 1,000 records, by majority. A barcode `0012345678905` in record 1,001
was stored as the integer 12345678905, and a column of `38, 40, XL` was rejected. A search for the same
kind of fault found more silent changes:

| Input | Was stored as |
|---|---|
| `9007199254740993` or `0.12345678901234567890` in a float column | A rounded float |
| `+4930123`, `-007` among integers | An integer |
| `" a "`, also as a key | `a` |
| CR or CRLF inside quotes | LF |
| `"XL" shirt` | `XL shirt` |
| An unpaired surrogate in UTF-16 | U+FFFD |
| Two records with one key | One row, counted as two |

## Options

| Option | Judgement |
|---|---|
| Keep the sample, and reject a later cell that does not fit | Loses nothing, but the user must learn a column's type from an error, once per column |
| A type per cell | `38` and `XL` would be an integer and a string in one field, and conditions would match only some rows |
| **Infer from the whole file, and widen** | Chosen. It costs a third pass, and a temporary copy of piped input |

Widening has a cost of its own: one `n/a` turns a column of prices into strings. So a warning names that
cell, and `--type` makes it an error. `1,200` and `$4.25` among numbers stay errors, because a string is
unlikely to be what the user means.

A float keeps a cell if it prints the cell's significant digits again. Comparing with the shortest
representation alone would turn `0.10000000000000001`, which `%.17g` prints, into a string.

The `csv` crate does not say whether a cell was quoted, so the reader uses its `csv-core`, which reports the
bytes of each cell. `encoding_rs_io` always substitutes U+FFFD, so the decoder calls `encoding_rs` itself.

Repeated keys are found by an external sort of 128-bit hashes. A hash set would need over 100 GB for 8
billion rows.
