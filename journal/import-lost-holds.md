# `import` deleted holds, dropped their fields and lost their units

**Found by** model testers of access control, of the backups and of suspected faults.

| How it showed | Cause |
|---|---|
| A denied import deleted ten holds, whose units never returned | It deleted every row with `on_expire` before it wrote the first. Only the write needs `add` on the stock |
| `--merge` removed a hold's other fields | The same deletion, followed by a `put` in every mode |
| 7 to 12% of the units were lost if the stock row had `on_expire` too | It was written in key order with the holds, and replaced the units of those that had expired |
| A bad line in a pipe left the stock without its holds | Such rows were written only after a valid input |

**Fix.** The deletion had one purpose: no hold of an earlier import may expire between the writes of the stock and of the holds. Writing each hold with a lifetime of at least an hour achieves that too, and loses nothing.
The import then writes the updated rows again, and sets the real lifetimes. For a row that is itself updated, that last write changes only the lifetime. All steps use the import's mode, and also run after a bad line.

One transaction for each stock row and its holds would need no provisional lifetime, but a row can have more holds than a transaction has operations.

An import that failed after some writes also exited with 4, which says that nothing was written. It now exits with 1.

**Cost.** Each hold is written twice, where it was deleted and written. After an interruption in that step, holds live up to an hour longer, unless the import is repeated.

**Tests.** `import_that_is_denied_keeps_the_stored_holds`, and `data_commands::import_holds`.
