# Dated keys and absolute deadlines

Date: 2027-01-09. Area: transactions. Status: current.

A key holds its cluster, time and scope, and the server decides by one floor. With absolute deadlines, that ended seven wrong answers.

Seven known wrong answers had one cause. A request did not say how old it was or which cluster it was for, so a client inferred that from four periods and two clocks, and the
HTTP gateway from the idle time of a connection. Each had a script or an expected failure. An eighth was found by reading: a query without its `key_scope` cancelled the key in another partition, and answered `aborted`.

## What dates a key

| Option | Result |
|---|---|
| The client's wall clock, as in a UUID of version 7 | Supported, because HTTP callers can make one without a request. A floor after a restore is right only if clocks are, and a client that is hours ahead cannot write |
| The servers' wall clock, learned by the client, plus a lineage number | Not built. One server that is years ahead would date keys, and so raise a floor that never falls |
| The client generation and the cluster id | Chosen. Clients already cache both for transaction ids. A restore and a lossy recovery already skip generations, so one number is the time and the lineage |

Keys still expire on the partition's monotonic clock, and the floor follows their deletion. A key that no planned step of the floor covers logs one, a 32nd of the retention ahead.
So the packed key needed no date, and stays at 30 bytes. Keys are still deleted one by one; deleting a step's keys in bulk was not tried.

One floor needs one retention, so that became a server setting. A request's shorter retention would otherwise raise the floor for everyone.

A UUID may be 0.5 s ahead. The floor after a loss must pass every accepted date, so the earlier allowance of a minute would have refused all UUIDs for a minute after each restore.
A UUID up to a minute ahead gets a retryable refusal instead. For the same reason an import waits a second and then sets the floor in the past, above which the requests under way remain.

The source of an earlier release's backup did accept that minute: 5 of 5 keys that were dated 20 s ahead executed again after a restore. So a restored image without a floor gets one a minute after the restore.
The time is in the image, because a later request would miss an interrupted command. An export names no release, so an import [needs another rule](keys-of-an-earlier-cluster.md#an-export-of-010).

## Deadlines

The deadline is on the monotonic clock of the server that receives the write, so no wall clock can refuse a native client. The first version read that clock with a request after
connecting. The extra round trip failed two cutover scenarios (5.2 ms for a write to a new primary), so the reading moved into the handshake. A deadline errs early by one message delay.

## An omitted scope

A generated key holds its scope. For other keys:

| Option | Result |
|---|---|
| Never answer `aborted` unless the query states a scope, if only an empty one | Chosen in the end. Exact, but a program that queries absent keys of its own must add the empty scope |
| Also store the key in the partition of its name | Adds the participant that a scope is meant to save. Not built |
| Clients that use separate scopes write one marker row, and the query reads it | Built in 48c9b672. No write waited for the marker, so that its partition could not stop them. With that primary paused for a second, or with a client of the last release, a commit was still `aborted` |
| Each partition records that it has such keys, and the query asks all | Built in a5929fbc, and removed. It costs one request per partition, which concurrent queries of a client share, and needs every partition |

The last one cannot see a request that is still under way while the cluster retains no other key with a separate scope. No inference from stored keys can.

An unstated scope gets `invalid_request`, because `expired` also promises that nothing can commit. A row that a request wrote still answers. A cancellation does not, because a client of 4d95198
writes one for a query that omitted its scope. That client cannot state an empty scope, so its own answers stay as they were. The key in an error states its scope, so querying it needs no change.

## What failed

- **An undated key with a short retention was counted as forgotten at once**, in order to delete the tombstones. Two existing scenarios then got `aborted` for a commit, from a query that stated an old age late. Such a key now writes its
  tombstone with the commit, for the servers' retention. That also ended the limit of 64 short retentions for undated keys.
- **Every cancellation expired after 24 hours**, because a floor replaces it. An undated key has no floor: with a longer retention it committed after `aborted`, also if the last release had cancelled it for good.
  A cancellation that no floor covers is [packed](../bugs/keys/cancellation-expired-before-the-request.md) again.
- **Each primary dated an import by its own clock.** With one server 30 s behind, 4 of 30 imported UUIDs committed again. With one an hour ahead, 23 to 40% of new UUIDs were refused after its clock was corrected. Commands now send the
  median. What a primary sets by itself after a restore is provisional.
- **Generations pause while the cluster does.** After a simulated pause of a day, the floor was ahead of new keys. A primary now raises the generation to its floor.

## Cost

`core_cost --disk --only checkout --idempotency-keys` under callgrind, 60,000 checkouts, all three copies, both on the new code:

| Key, without a scope | Instructions per checkout |
|---|--:|
| Undated, the bytes of the order id | 69,584 |
| Generated, 43 bytes | 73,141 |

A generated key also adds 160 network bytes to 3,031. The old mechanism, and a key with a scope, were not measured.

Every import now needs all partitions and a second, unless it has `--keep-keys`, because no form of a file proves its origin. The redesign was expected to delete about 1,800 lines.
It removed 2,238 lines of source and added 2,074: undated keys, separate scopes and the last release's clients still need their rules, which moved to the server.

## A scoped key before the upgrade

`scripts/audit --old-binary` found 35 transactions that had committed twice. The new client had generated scoped keys for servers of 4d95198, and stored each in its scope's partition.
Their HTTP gateway knows no scope in a name, so a resend through it used another row. A client now refuses to generate a scoped key for those servers.
We assumed that an earlier client with such a key would also commit again on new servers. It does not: they already refused a row outside the scope in the name, but no test showed it.

The audit then reported 168 uncommitted undated keys from before the upgrade as `expired`. We suspected the age of the history, wrongly. The cause was the scope scan, which could not know the scopes of
the last release's keys. A second cause of that kind was that any record of a loss or a short retention moved the partition's history to the upgrade. That record is now read, with its times and its list of keys.

The cancelled UUIDs of the format 5 fixture stay `expired`. They were created within a minute of an import, which is the skew that 4d95198 allowed, and it stored no `aborted` for them either.
