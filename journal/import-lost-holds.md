# `import` deleted holds, dropped their fields and lost their units

**Found by** model testers of access control, of the backups and of suspected faults.

| How it showed | Cause |
|---|---|
| A denied import deleted ten holds, whose units never returned | It deleted every row with `on_expire` before it wrote the first. Only the write needs `add` on the stock |
| `--merge` removed a hold's other fields | The same deletion, followed by a `put` in every mode |
| 7 to 12% of the units were lost if the stock row had `on_expire` too | It was written in key order with the holds, and replaced the units of those that had expired |
| A bad line in a pipe left the stock without its holds | Such rows were written only after a valid input |

**Fix.** The deletion had one purpose: no hold of an earlier import may expire between the writes of the stock and of the holds. Writing each hold with a lifetime of at least an hour achieves that too, and loses nothing.
The import then writes the updated rows again, and sets the real lifetimes. That last write changes only the lifetime, and only of a row that exists. The first two steps use the import's mode, and all run after a bad line too.

The first version of this fix set the lifetime by writing the whole hold again. That brought back a hold which a payment had deleted in between, so its units were both sold and returned
(`hold_that_is_paid_during_the_import_is_not_written_again`). It also counted each write of a hold as a record in its error message.

A model tester then found three faults of writing twice: the second write gave a lifetime to a hold that a client had made permanent, its condition needed `read`, and the second
write of the stock row undid the checkouts in between, as it did in 0.2.0. So one transaction now writes the holds of a key and the rows that they update, and the check of a file finds those rows in advance
(`import_of_a_file_undoes_no_write_to_a_hold_or_its_stock_row`, `import_of_holds_needs_no_read`).

**Limit.** A key whose rows exceed one transaction needs `read`. If none of its holds is stored, each is written once, after the stock
(`payment_outlasts_an_import_of_more_holds_than_one_transaction_takes`). Otherwise the three steps remain, and with them the first fault. A pipe cannot be read in advance, so its stock rows are still written twice.

An import that failed after some writes also exited with 4, which says that nothing was written. It now exits with 1.

**Cost.** Each hold of such a key is written twice, where it was deleted and written. After an interruption in that step, holds live up to an hour longer, unless the import is repeated.

**Tests.** `import_that_is_denied_keeps_the_stored_holds`, and `data_commands::import_holds`.
