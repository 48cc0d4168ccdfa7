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

One transaction for each stock row and its holds would need no provisional lifetime, but a row can have more holds than a transaction has operations.

An import that failed after some writes also exited with 4, which says that nothing was written. It now exits with 1.

**Cost.** Each hold is written twice, where it was deleted and written. After an interruption in that step, holds live up to an hour longer, unless the import is repeated.

**Tests.** `import_that_is_denied_keeps_the_stored_holds`, and `data_commands::import_holds`.
