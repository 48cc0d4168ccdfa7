# The conditions of a table scan stalled every server

**Found by** model testers of the limits and of the connectors. One scan with 1,024 conditions over rows of 200,000 fields paused writes
for 4 s and caused 803 elections.

**Cause.** Each condition searched the row for its field, so one row cost up to 1 GiB of work before the page tested its budget.

**Fix.** `RowFilter` sorts the conditions by field, and merges them with the fields of a row. The work is the size of the row plus that of the
conditions. Refusing such a scan, as a transaction is refused, would have broken scans that worked.

**Tests.** `conditions_do_not_multiply_the_work_of_a_row` (simulator) and `filter_agrees_with_the_conditions_in_any_order`.

**Cost.** One sort for each page.
