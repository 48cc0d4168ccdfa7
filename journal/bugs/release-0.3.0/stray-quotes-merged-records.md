# Two stray quotes merged records of a tab-separated file

**Found by** a model tester of imports. `"Pro cable` and a later `Monitor 27"` turned three products into one, with the last one's stock.

**Cause.** Such a file is also valid quoted text with one cell of several lines.

**Fix.** The import looks for a quoted cell whose first and last line would each be a complete record. With tabs or `|` that is an error, which a `--type` for the column turns into a warning.
With commas or semicolons it is a warning, because an address of two lines can have the same shape.

**Cost.** One more pass over each quoted cell.

**Test.** `stray_quotes_that_enclose_records_are_reported`.
