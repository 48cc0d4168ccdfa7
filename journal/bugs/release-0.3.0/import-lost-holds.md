# `import` deleted holds, dropped their fields and lost their units

**Found by** model testers of access control, of the backups and of suspected faults.

| How it showed | Cause |
|---|---|
| A denied import deleted ten holds, whose units never returned | It deleted every row with `on_expire` before it wrote the first. Only the write needs `add` on the stock |
| `--merge` removed a hold's other fields | The same deletion, followed by a `put` in every mode |
| 7 to 12% of the units were lost if the stock row had `on_expire` too | It was written in key order with the holds, and replaced the units of those that had expired |
| A bad line in a pipe left the stock without its holds | Such rows were written only after a valid input |

**Fix.** Each row with `on_expire`, and each row that one updates, is written once, with the lifetime of its line. Several lines of such a row are merged first.

- The whole input is checked before the first write, which finds those rows. A pipe is copied to a file for that: any row may turn out to be a stock row at the last line, so none can be written earlier.
- One transaction writes those rows of a key. If they exceed one, each row follows the rows that it updates, so a new hold may expire at any time.
- That leaves a stored hold that expires after its stock row is written and before it is replaced. So the import scans their lifetimes, and replaces them in the order of expiry.
  It starts only if each has a second for every transaction up to its own, and else waits until those have expired. If it is still late, it fails and says so.

An import that failed after some writes also exited with 4, which says that nothing was written. It now exits with 1.

**Attempts that failed.** A model tester broke each.

| Attempt | Fault |
|---|---|
| Write each hold with a lifetime of an hour, then the stock, then the hold again | It brought back a hold that a payment had deleted in between |
| Set only the lifetime in the last write, if the row exists | It gave a lifetime to a hold that a client had made permanent. The second write of the stock undid checkouts |
| One transaction for a key, and those three steps only for a pipe or a large key | The same faults there. With `--merge`, two lines of a hold fell into two batches, and it expired twice |

**Cost.** A pipe needs its size in `TMPDIR`, and nothing is written until it ends. The transactions of a large key run one after the other, after a scan of its holds' table in that partition, which needs `read`.

**Limit.** Rows whose `on_expire`s form a cycle are kept in one transaction only up to 4,096 rows and 8 MiB.

**Tests.** `import_that_is_denied_keeps_the_stored_holds`, `hold_batches::tests` and `data_commands::import_holds`.
