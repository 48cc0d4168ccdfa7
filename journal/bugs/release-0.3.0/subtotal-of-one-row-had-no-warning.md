# A subtotal of one row was imported without a warning

**Found by** a model tester of imports. `Hats Total,5` below one hat became a product.

**Cause.** Only a cell that was exactly a label such as `Total` counted, or the sum of at least two rows. Reading that code showed a second case: of two equal rows, the second was taken for
a subtotal and ended the group, so the real subtotal below them matched no sum.

**Fix.** A record with a number gets a warning if its label starts or ends with such a word. So does one that equals a single row and leaves a column empty which all rows above it fill.
A second sum for each group continues across equal rows.

**Limit.** `Summe,5` below `a,5` has the form of any two products with equal stock, and gets no warning.

**Test.** `subtotal_of_one_row_or_of_equal_rows_is_named`.

**Cost.** A product whose key is `Total Care` gets a warning.
