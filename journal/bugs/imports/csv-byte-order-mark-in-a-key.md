# A byte order mark in the middle of a CSV file became part of a key

**Found by** a model tester, as a lead.

**How it showed.** After `cat first.csv second.csv`, where the second file has a byte order mark and no header, its first cell
was imported with U+FEFF in front. A key so looked right and could not be found.

**Cause.** The decoder removes only the mark at the start of the input. Later ones were ignored only in the comparison of headers.

**Fix.** The record reader skips a mark before any record. Inside quotes, or later in a record, U+FEFF is content.

**Test.** `byte_order_mark_of_a_concatenated_file_is_not_content`.

**Cost.** A first cell that really starts with U+FEFF must be quoted.

**Regression.** A model tester of this fix appended a one-column file with a mark and a quoted header to one with an unquoted header. The second header silently
became a row: with the mark gone, its quotes were the escape of a row that equals the header. Now a record keeps whether a mark precedes it, and quotes directly
after a mark are no escape. The test is `quoted_header_after_a_byte_order_mark_is_not_a_row`.
