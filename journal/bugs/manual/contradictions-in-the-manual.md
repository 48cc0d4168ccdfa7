# The manual contradicted itself in eleven places

**Found by** a model that listed every promise of the manual.

**Cause.** A rule was stated on several pages, and its exceptions on only one.

**Fix.** The pages say what the code does, and link to the page that has the whole rule. Where the code breaks the stronger statement, that
statement stays, and the difference is a [known issue](../../../docs/known-issues.md).

| One page said | Another said | Resolution |
|---|---|---|
| A lost answer can always be settled | It can be `expired` | An outcome is kept for an hour by id and a day by key. `--trust-disks` was [fixed](../keys/aborted-for-an-unknown-period.md) to expire nothing |
| A failed status query is retryable | It gets 504 | It is [`outcome_unknown`](../keys/failed-status-query-said-aborted.md), which is 504 |
| Adds and deletions go on at a limit | Some are refused | A key and a feed's change are new rows. `limits.md` has the rules |
| A server commits on a disk that other files have filled | It exits | It commits in its spare segments, and exits without them. A start without enough of them is [open](../storage/overload-fills-the-disk.md) |
| No clock affects an answer | UUID keys and `recover` use one | `architecture.md` lists the uses. The order of independent recoveries is [open](../elections/versions-from-the-wall-clock.md) |
| Large transactions cause no election | Four of nine runs had elections | The statement stays. Those runs were not repeated after the work of a turn was [bounded further](../budgets/additions-traversed-rows-repeatedly.md) |
| Every guarded add commutes | Only on existing fields, at most 16, in a row of up to 128 KiB | The second, by `execution/access.rs` |
| Every sent write returns its id | The HTTP response has none | Only native clients return it |
| `locate` needs the admin token | The read-only token suffices | The second, also for `migrate --watch` |
| Guard repeats by the order's `insert`; keep the price with the stock | Archiving removes that guard; keep the price apart | The guard is a [receipt](unsafe-recipes.md). A `check` of the price shares the row, so only reads call for another row |
| `check` exits with 0 only for a strictly serializable history | It can miss a wrong answer | The statement stays, and the miss is open |

`guarantees.md` had also narrowed P4 to "an otherwise healthy cluster" and F1 to guarded adds. P4 and F1 to F3 have their full strength again,
with only the limits that no implementation could avoid.

**Test.** No test compares prose. The tokens of `locate` and `migrate --watch` were tried on a local cluster with credentials.
