# A cluster said `aborted` about a period that it did not know

Model testers of the clients and of recovery got `aborted` for commits from before `init` or the upgrade from 0.1.0, from
another restore of the same backup, and from after the surviving copy of a lossy recovery. An id that had been `aborted` could
also commit after such a recovery, and running clients could not write if the copy was over an hour old.

Each case took the absence of a record as proof, without knowing that the partition's history covers the request.

| Subject | Cause | Fix |
|---|---|---|
| Ids of another cluster | Every cluster started at generation 1 | The first generation derives from the cluster id. An unrecorded id below it, or far above the current one, is `expired` |
| Ids that a restore or recovery lost | The end of the lost history was estimated from the wall clock, or from the survivor's old cache | Both commands first skip a random one to four million generations. That also keeps the cluster ahead of its running clients |
| A lost abort | Only a resend was tested against the lost generations | No id of those generations commits. A client whose only copy is refused retries under a new id |
| Keys from before `init` | A new partition claimed 24 hours | It records its creation. `restore` ignores the cancellations that early queries leave |
| Keys from before the upgrade | Format 3 recorded neither retentions nor recoveries | The first primary records a loss |
| Keys of an exported cluster | An import expired keys if it outnumbered the existing rows, which is wrong in both directions | It does so if a line has the form of an export |

Skips would have expired every outcome at once, so records are now dated by their log index instead of their id. That also
keeps the outcome of a prepared or stale id for a full hour after its commit, which two other testers had seen expire within minutes.
`recover --trust-disks` no longer counts as a loss.

A model tester of this change found that the last point had removed a guard. One `--accept-data-loss` can lose a decision in one partition
and trust the disks of the key's partition, which then recorded no loss. Every partition now records one when it sees the skip, within ten
seconds or at its next primary or query. That also covers the partitions that stay unavailable during the command
(`partition_that_was_unavailable_during_a_lossy_recovery_expires_earlier_keys`).

The same tester found three gaps, now closed. An import turned keys that had been answered `aborted` into `expired`, so an answer
is now [stored](#an-answer-is-stored) (`later_key_loss_leaves_an_answer_unchanged`). A UUID's time overrode a stated age at `init`. And released
clients lacked the bound at `init` and the long cancellation, which servers now apply for every client.

## What was rejected

- The age of a cluster on the partition's clock alone: it omits downtime, so a restart of a young cluster expired the keys in flight.
- The minute of margin for UUIDs at `init`: no generated key of a cluster's first minute could then be `aborted`.
- The cluster id in each exported line: exact, but it breaks programs that compare or import exports. So importing a cluster's own
  export also expires its earlier unsettled keys, and an export that a script has rewritten beyond recognition does not.

## Tests and cost

`id_of_another_cluster_is_expired_and_its_record_is_deleted`, `outcome_of_an_old_id_is_retained_from_its_commit`, `skip_of_generations_expires_no_outcome`,
`ids_from_hours_after_the_surviving_copy_are_expired_and_never_commit`, `new_cluster_aborts_no_earlier_commit_and_can_be_restored_after_a_query`,
`import_of_new_rows_expires_no_key` and `exported_commit_is_never_reported_as_aborted_by_the_importing_cluster`.

An id is three bytes longer in each request and outcome record. Two histories share a generation by chance: for one id, about once in 4 million pairs of
clusters, and once in 40,000 pairs of restores of one backup. For a day after a loss, an idle partition logs its clock once a minute.

## Rewritten exports, and a cluster's own

The form of a file was the only evidence, so a rewritten export left a foreign commit `aborted`, and a cluster's own export expired its keys.
An import now also uses what the cluster knows:

| Evidence | Conclusion |
|---|---|
| Every row equals the stored one | The import brings no effect of any commit, and limits no period |
| The cluster has no committed key | The application may have used another cluster. An import of any form, CSV included, counts like `init` |

No exact rule exists. An export that was reduced to `table`, `key` and `row` has the same bytes as a new price list, and a cluster's own
outdated export the same as that of its clone. In a cluster that is in use, the first still counts as new rows and the second as foreign.
Counting every import would be safe, but each price list would then take the outcome from the checkouts in flight, which the audit rejects.

Tests: `import_of_any_form_into_an_unused_cluster_expires_only_earlier_unsettled_keys` and `import_of_new_rows_expires_no_key`, which now commits
a key first. An import reads its rows until one differs, and needs every partition of a cluster without committed keys.

That need stays (`import_needs_every_partition`), and now applies to every import without `--keep-keys`. A row can be the effect of a commit whose key belongs to any partition, because the key's scope
need not be the row's key. Let partition P be unreachable for the command. In one run no import happens, and P must accept a recent UUID that it lacks. In another the import has written that request's row elsewhere,
and P must refuse the UUID, or the request applies twice. P has the same state and messages in both, so the second run must not happen. A floor that P fetches later does not help: P may only be cut off, and keep serving.
It would have to confirm a lease with the others for its keys, so that their outage stops its keyed writes. The error names the cause, and `--keep-keys`.

## The origin of an export file

A cluster's own outdated export still expired its unused keys (`own_export_expires_unused_key`). Two designs fail. A stored digest of each export gives a wrong `aborted` if a key
that committed in a clone has restored the exported rows. A cluster id beside the file does so for the export of the abandoned side of a forced recovery, which has the same id.

So `export --output` now stores the identity of the file in its cluster, as a cancelled key: device, inode, length and `ctime`. The file's bytes are unchanged. An import that finds this key
records no loss, and checks the identity again after each read. Every doubt still gives `expired`: a copy, a pipe, a read token, an export of a backup, or an unavailable partition.

Test: `import_expires_no_key_only_if_the_cluster_has_written_the_export_file`, which failed before. Cost: one cancelled key for each export, and one request for each import of one.

The remainder, `own_export_expires_unused_key`, has no fix while an export holds only rows. We ran its `put` on a second cluster under the queried key, and the two exports had the same bytes.
So the importing cluster has the same state and input whether the key is unused or has committed in the source, where `aborted` would be false.

## Short retentions of other keys

`many_short_retentions_expire_no_recent_key` stays open. To tell an unused key from one whose commit has expired, a partition needs some bits for every
commit of the last 24 hours, which is the memory that a short retention is meant to free. A filter of fixed size would only move the limit of 64.

No state of bounded size suffices. With more sets of expired keys than states, two sets share a state, and some key is in only one of them. It must be
`expired` after the one history, so it is after the other, in which it is unused. The query can supply the missing fact by stating the key's retention.

One attempt added the minute for which an expired key stays stored to the period. That covers 61 s instead of 1 s, so the test, which asks for 90 s, still failed.
It would also use up the minute that protects a delayed query from a false `aborted`, and was dropped.

## Outages shorten the period

A model tester of the core stopped a cluster soon after a restore, and a key from in between went from `aborted` to `expired`. The time since a loss runs on
the partition's clock, which omits the outage, and the key's age does not. This stays so: only a wall clock measures an outage, and one that is ahead
would report the commits that the restore has lost as `aborted`.

## An answer is stored

Two earlier patches kept an `aborted` from becoming `expired`: a cancellation ignored the losses after its version, and an answer was stored while a loss
limited the period. A model tester showed that the second raised the version on which the first relied (`recorded_answer_expires_aborted_key`). The simulator
then showed more changes: after a renewal, for a failed key after an import, after 65 short retentions, and once 0.1% of the age reached back to an import.
Storing an answer also registered the rest of a failure's lifetime as a short retention.

One rule replaces both patches. No query answers `aborted` until the key's row holds a Unix time since which nothing has committed under it: a minute before
the request, or the start of the covered period if that is later. A later query repeats the answer for a request after that time. A wrong clock can therefore
only repeat an answer that was given. Only commits register a retention.

A mere flag was rejected: a query that understated the age would have made the answer to a correct one `aborted`. For that reason the answer can still become `expired`
if the period has shrunk and a skewed clock dates the request before the stored time: that is the same query as a correct one about an earlier request.
Clients of the last release neither store nor read answers.

Tests: `outage_after_a_key_loss_leaves_an_aborted_key_aborted` and the six of `outcomes::final_answers`, which failed before. Cost: one more write per aborted key,
whose failure is `outcome_unknown`. A key that was cancelled without an age, and so answered `expired`, no longer becomes `aborted` after an import.

### A client whose clock is behind

Such a client dated its request before the stored time, so its answer changed after an import. The row now also holds that time on the partition's clock, and a later
query takes the longer of the two periods. That clock never runs fast, so it repeats only what a client with a correct clock is told. It does not count across a restore or lossy recovery,
which sets it back, and a UUID keeps its margin of a minute.

Tests: `answer_is_unchanged_after_an_import_for_a_client_whose_clock_is_behind`, which failed before, and `stored_answer_covers_no_earlier_request_of_a_client_whose_clock_is_behind`.
Cost: about 30 bytes in the row of each key that was answered `aborted`.

The partition's clock omits an outage of the whole cluster (`answer_is_unchanged_after_an_outage_for_a_client_whose_clock_is_behind`, an expected failure). A query from a clock that is 10 s behind then equals
a correct one about a request 10 s earlier, after an outage 10 s shorter. Only a server's wall clock tells them apart, and one that is ahead would give a false `aborted`.

## Large rows counted as changed

A model tester imported unchanged rows of 300 kB, and unused keys became `expired`: a batch of 128 exceeded the limit on results, and a failed comparison counts as a change.
A batch now holds about 1 MiB (`import_of_unchanged_large_rows_expires_no_key`, which failed before).
