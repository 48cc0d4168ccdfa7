# Three spreadsheet forms that `import` misread

**Found by** a model tester of the manual.

| File | Result | Cause and fix | Test, which failed before |
|---|---|---|---|
| Tabs, with the German counts `1.200` and `35` | A stock of 1.2 | A tab counted as evidence of a decimal point. A column whose every float could be grouped digits is now refused | `tab_separated_column_needs_evidence_of_a_decimal_point` |
| `Total` above a footer or a repeated header | A row named `Total` | Only the last record was tested. Now the last of each section is, ignoring records of one cell | `total_above_a_footer_or_a_repeated_header_is_an_error` |
| `Total` above a footer of several cells, such as `Printed by,Ann` | The same | Only a record of one cell counted as a footer. Now any without the rows' numbers does, and a total that equals the sums is refused anywhere | `total_above_footers_of_several_cells_is_an_error` |
| `1E-05` with `--type n=float` | Refused | It might be an article number, which the explicit type rules out | `explicit_float_accepts_the_exponent_of_a_spreadsheet` |

**Cost.** A tab-separated column whose floats all have three decimals and no leading zero needs `--decimal-separator point`. A row named `Total` that happens
to equal the sums must be the first row. The first pass parses each number twice.

**Limit.** In a file without numbers, a total and its footer have the form of the rows of a word list. They are imported, with a warning
(`row_with_the_label_of_a_total_is_imported_with_a_notice`).
