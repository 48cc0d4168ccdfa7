# `import` blamed the encoding for a workbook

**Found by** a model tester of imports. `stock.xlsx` and `stock.csv.gz` got the advice to pass `--encoding`, which cannot help.

**Cause.** Every invalid byte had that one message.

**Fix.** The decoder compares the start of its input with the signatures of workbooks, archives, compressed files, Parquet and SQLite, and the error names the format and the remedy.
A general library of signatures would refuse text too: it takes a header that starts with `BM` for a bitmap. A header with NUL bytes now gets the advice to name UTF-16.

**Test.** `workbook_or_compressed_file_is_named`.

**Cost.** None.
