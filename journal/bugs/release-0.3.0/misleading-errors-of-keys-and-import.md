# Two errors misstated their subject

**Found by** a model tester of the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An error quoted a generated key without its scope and suffix | The row of such a key holds the rest of its name in the partition key | All errors about keys join both parts | `scope_error_quotes_the_whole_name_of_a_generated_key_with_a_suffix` |
| A refused export printed "stopped after writing at least 0 records: no row was written" | Every error of the loading step got the context of a partial write | That refusal has its own type, and no such context | `export_that_is_refused_beside_other_rows_reports_no_partial_write` |

**Cost.** Nothing measurable, because only error messages change.
