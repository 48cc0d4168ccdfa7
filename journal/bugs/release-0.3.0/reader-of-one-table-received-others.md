# A reader of one table received data of others

**Found by** a model tester of principals. The unedited cursor and the metadata were found while fixing its finds.

| How it showed | Cause | Fix |
|---|---|---|
| `export --table stock` received about 500 rows of `accounts` | The filter of a table's image and log passed whole intents and decisions, and all metadata but two kinds. That includes the records that a standby stages | It keeps only what it knows to be needed: the tables' rows, their parts of each intent, decisions without their keys and placeholder values, timestamps and the clock |
| A cursor that was edited to name another table returned that table's sort keys | The scan searched for recent inserts after any position | It does so only in the scanned table. Another position still continues the pass, as cursors of 0.2.0 need |
| An unedited cursor held the partition key and the last sort key of another table's row | A page could use up its budget on other tables' groups, and ended at the last one | The page ends at its last own row. Without one, it ends at an absent group of its table whose hash is in the last quarter of the range that it covered |
| The message of an overflow held the stored value | It was formatted into the error | The message omits it |

**Tests.** `log_of_one_table_holds_nothing_of_another`, `edited_cursor_reveals_no_sort_key_of_another_table`, `cursor_holds_no_key_of_another_table` and
`update_errors_name_the_field`. Each failed without its fix.

**Cost.** A scan visits some groups of other tables twice, at most one page's worth for each page. No format changes, so these fixes need no `upgrade finalize`.

**A failed attempt.** The first filter dropped decisions and their completions. A model tester of it found that `export --table` then failed in 19 of 20 runs during a rolling upgrade,
because a server of 0.2.0 sent the completions of decisions that the image lacked (`image_of_a_table_is_continued_by_a_log_that_completes_its_decisions`).

**Rejected.** A cursor with only the hash of the other group would need a cluster version, and rejecting positions in other tables would end the scans of 0.2.0.

**What remains: `add` reveals its field.** A principal with only `add` finds a value in 63 transactions, each of which adds an amount and subtracts it again
(`principal_that_only_adds_cannot_find_the_value_of_a_field`, an expected failure). No fix is possible while all of these hold:

1. An integer is bounded.
2. An addition that is reported as committed applies exactly. Saturating, wrapping or dropping it would be a wrong answer.
3. A caller learns whether its transaction has committed.
4. The grant permits any sum of additions.

By 4 the caller can add until the sum passes the bound. By 1 and 2 that addition cannot commit, and by 3 the caller sees which one it was. A bound on the operand only raises the number of requests,
and breaks honest ones. Giving up 4 takes a stored quota for each principal and row, and even that reveals a value near the bound. The manual says to grant `add` only for fields that the principal may know.
