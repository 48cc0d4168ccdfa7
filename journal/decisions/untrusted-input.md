# JSON, files and fuzzing

Date: 2027-01-06. Area: limits, interfaces and operation. Status: current.

Input is kept exactly, or refused by name.

## Integers in JSON

`serde_json` hands an integer beyond 64 bits to a visitor as a rounded float, so `18446744073709551616`
would have been stored as `1.8446744073709552e19` without an error. Its `arbitrary_precision` feature fixes
that, but changes the behaviour of every crate in the build. Each value is instead taken as raw text and
parsed by its first byte. That scans a value once per level of nesting, at most 34 times, and a document of
100,000 brackets is refused without recursion. Error paths come from a second parse, of bad input only.

## CSV

Typing each cell by itself was rejected: one `1,200` in a column of integers would become a string, every
`gte` on it would be false, and the item would look sold out. So a column has one type, and a cell that does
not fit stops the import. A regular file is checked completely first, which parses it twice.

A stock list was saved in 70 variants (delimiters, encodings, titles, number and date spellings) and a JSON
Lines file in 47. The CSV run compared the exported rows, the other only the row count. Two variants were
misread silently, and both are now errors:

| Variant | Was |
|---|---|
| A `Total` record below the last row | Imported as a row with the key `Total` |
| Prices like `$4.25` | A column of strings |

Dates stay the text, or the serial number, that the file has, since rows have no date type. JSON Lines with
bare carriage returns, comments or `NaN` is refused with its line.

The `csv` crate needed two guards. It accepts a quote that is never closed, which turns the rest of the file
into one cell; a marker after the input reveals that. And it counts only line feeds, so line endings are
normalized before it.

## OpenAPI

Every exchange of the HTTP tests is validated against the served description. That found one error at once:
the schema of an empty result matched every result, so no response with a row satisfied its `oneOf`.

Schemathesis then generated 628 requests for all endpoints except `migrate`, on a cluster without
credentials. It found no server error and no response outside the schema. Its five findings were all that a
request without a token succeeds, which is intended there. It also warned that most generated transactions
are rejected: the schema is one object for all operations and does not say which arguments each takes.

## Fuzzing

`tests/fuzz/run TARGET SECONDS` runs libFuzzer with debug assertions and no sanitizer. Each target had one core of
a busy machine, and no run found a crash, a timeout or a failed assertion.

| Target | Asserts, beside no panic | Inputs in 300 s | In 100 s more, after the decoder was optimized |
|---|---|--:|--:|
| `frames` | | 16.5 million | not run |
| `operations` | Valid operations write only valid, canonical rows | 23.7 million | 6.9 million |
| `json` | An accepted row survives a round trip | 2.9 million | 1.0 million |
| `import` | An error names a plausible line | 0.28 million | 0.11 million |
| `backup` | A file with a repaired checksum exports valid JSON or is reported as damaged | 0.78 million | not run |

`import` is the weakest: it is slow because each input creates five CSV parsers, and in the first run its
inputs stayed under 100 bytes. Its limits on long records are covered by tests only.

Random bytes rarely name an existing feed, cursor or intent. So the input of `requests` and `images` is a list of edits to what a simulated
cluster recorded, and the result goes to a new simulated cluster. That reaches 14,000 edges, against 4,000 for `frames`, but only about 35 inputs a second.
Neither found a fault in 600 s, nor did `frames`, `json`, `backup` or `log_records` in 300 s.
