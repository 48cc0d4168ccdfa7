# Keys and cursors of an earlier cluster

Date: 2027-01-09. Area: transactions. Status: current.

A restored cluster says `aborted` for a chosen key only once its source is retired, and a feed receipt names its log.

A UUID or an undated key names no cluster, and neither did a feed's receipt. A cluster that continues another one answered for them as if it had seen every request.

## A source that still commits

After a promotion or a restore, the source committed a new UUID key, and the new cluster reported it as `aborted`. The key floor is a time, and assumed that the source had ended by then.

| Option, compared on paper | Result |
|---|---|
| A lease that stops the source | The source would depend on its standby, and a backup has no link at all |
| `expired` for a fixed period | The source can outlive any period |
| `expired` forever | Exact, but one restore would cost these keys `aborted` for the cluster's life |
| The client reports when it changed clusters | Any process may query, and an HTTP caller behind DNS does not know |
| **`expired` until the operator runs `retire-source` (R67)** | Exact if that statement is true. Forgetting it is safe |

Meanwhile such keys execute, replay, and report their commits and failures. Only the query for a key that never arrived loses its `aborted`, and a resend gets a definite answer instead.
Generated keys and planned switchovers are unaffected. A UUID counts as certain from a minute after the retirement, because the source may be of version 0.1.0.

The floor and its wait of 0.5 s remain: they keep a key that the source had cancelled from committing.

## An export of 0.1.0

That version committed UUIDs up to a minute ahead of their date. Once the date has come, the importing cluster cannot tell such a resend from a new request. Of ten keys dated 20 s ahead,
five of five queries said `aborted`, and five of five resends committed again. Both versions export the same bytes.

| Option, compared on paper | Result |
|---|---|
| Refuse UUIDs for a minute after every import | Stops the checkouts of a cluster that is in use |
| The import waits until its input is a minute old | Everyone waits, also with generated keys |
| Mark new exports, by a field or the order of fields | 0.1.0 refuses unknown fields, and exports of both versions could no longer be compared as text |
| **Refuse the UUIDs of the minute after the file's last change, if it has the form of an export and the cluster has no rows** | Such a cluster has no checkouts to stop, and a file that is a minute old costs nothing |

The ten keys are now `expired`. Version 0.3.0 also covers [a reformatted export and a cluster with rows](../bugs/release-0.3.0/import-reported-keys-of-its-source-as-aborted.md).

## A cursor of another continuation

A promotion could share its feed era with a restore that had just ended. The first idea was another wait: 4.7 s in each promotion, or twice that in each restore.
But a consumer can visit two continuations in any order, so no order of eras is enough. The harm was in the receipt: any position up to the partition's clock acknowledged all changes below it.
In the test, a cursor of one restore skipped an unread change of another.

A receipt already held the index of the last restore or forced recovery, but only for its count of losses. It now guards the position too (R68). Two commands draw the same index with a
probability of at most 2^-18, if their clocks agree to 0.26 s.

The first version ignored every receipt with another index. `backup_of_format_3_is_restored_whole` failed, because the source's cursor no longer acknowledged its page. Such a receipt now counts if the
backlog holds its very change, which proves a common history up to there. A cursor from after the cut therefore gets the restored changes again, with their positions.

Reading that code showed a second bug. For 30 days after a restore, the age of a backup outweighed the version clock. So restoring an hour-old backup and then a current one gave the second cluster
versions and positions that were 3.6 billion indexes lower. The age now counts only for a log without a version clock, or ahead of it.

## A query of 0.1.0 that omits its scope

That client cannot state an empty scope, so its query for a key without one is the same request as a query that forgot it. Withholding `aborted` would take it from every correct program of that version,
and [no stored fact](dated-keys.md#an-omitted-scope) separates the two. The answer is true of the key that the query names, and that version's manual requires the scope. It stayed until 0.3.0, which [refuses the query](../bugs/release-0.3.0/old-query-without-scope-was-aborted.md).
