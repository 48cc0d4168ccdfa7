# CSV import stored wrong rows and exited with 0

**Found by** a model tester of the connectors.

**How it showed.** A cell like `metal|key|gift` or a title became the header. A second header in another order became a row, and later cells
went to the wrong fields. `"boots", "a"` kept the second pair of quotes. `-$1.00` and `1e-05` turned columns into strings, `" 12 "` lost its
spaces, and a `Total` outside the key column was imported.

**Cause.** The header was the widest record that named the key column under any delimiter, and a repetition had to be identical.

**Fix.** The header is the first such record that a row follows. Repetitions are compared without case and trailing cells. Where a record could
be a row or a header, or a row or a title, the import stops and names the line. Spaces before a quote are skipped.

`--encoding ascii` meant windows-1252, so `café` in UTF-8 became `cafÃ©`. It now means UTF-8 (`encoding_ascii_is_not_windows_1252`).

A title of the header's width cannot be told from a header above a row that holds the key column's name, so that case is an error.
A first version suspected only the first row. A model tester of the fix then found titles of two lines and a renamed key column that it missed.

**Tests.** `only_headers_and_titles_are_skipped`, `ambiguous_headers_titles_and_totals_are_errors`, `exponents_and_quoted_padding_are_kept`.

**Cost.** A valid file is refused if a row's key, or a cell of its first 20 rows, is the key column's name, until that cell is quoted.
Most such cells now get [only a warning](../../decisions/import-erased-fields.md#cells).
