# A transaction id answered for another principal's request

Status: superseded by [client secrets](../../decisions/client-secrets.md), except for the ids of release 0.3.0.

**Found by** a model tester of access control, with the principals of the manual. The warehouse read an id from its feed and committed under the next 20. All 20 orders of the storefront were then
answered with `committed`, and none existed (`reused_transaction_id_drops_write`). A resend under a known id also returned rows of a table that the sender could not read (`resent_transaction_id_returns_rows`).

**Cause.** An outcome was bound to neither a principal nor a request. By reading, the same held for joining a running attempt, for `confirmed_sequence`, which deleted another client's replies, and for cancelling a client's next ids.

**Fix.**

| Case | Now |
|---|---|
| A first copy finds that its id has executed | `Expired`, on which clients of every release take a new id. `Aborted` would be false if its own resend had overtaken it |
| A restricted principal executes an id | Two marks beside the outcome: one for "restricted", and one for its name. They are runs in blocks of their own, so backups, standbys and the sweep needed no change. They wait for cluster version 2 |
| A resend finds another principal's mark | `Expired` for a commit, and `conflict` for a failure |
| A status query finds another principal's commit after an id of its own principal in the block | `expired` |
| A status query finds another principal's commit, and states that its client issued the id | `expired`. The client's own settling of a lost write does that too |
| A restricted principal's resend finds no mark | `Expired` for a commit, and no rows for a failure |
| Other operations or another principal meet a running attempt | Refused |
| A client's only copy is `Expired` or `cancelled` | It continues under a new random client id, because the following ids may be taken too |

**What failed.** The first version answered another principal's commit with `conflict`, on which a client runs the operations again. But a client's token can move to another principal, and a principal can be renamed.
A model tester did that under load: 86 of 159,470 payments applied twice (`changed_principal_commits_twice`), and a status became `aborted` (`renamed_principal_gets_false_aborted`). A mark can only put a commit in doubt.

**Rejected.** A digest for each id would take 3.7 GB an hour at 130,000 transactions a second, where a block of 512 outcomes takes one small record. One owner for each client id lets whoever comes first lock out a
client of 0.2.0, which never changes its id. A secret whose hash is the client id protects no client of 0.2.0.

**Still open.** A process that did not issue the id asks about it, the id was taken, and all copies of the owner's request were lost. An unrestricted caller is then told the other commit's status, and so is
a restricted one that has executed no earlier id of that block. An operator who asks about the other principal's transaction sends the same bytes to the same state, and must get `committed`. So no answer is right for
both while an id names no owner. That takes a new form of id, which clients of 0.2.0 do not issue. Comparing marked and unmarked commits in the block would miss the first id of each block, and
with 4,096 homes most ids are one. A query by key is not affected.

**Tests.** `outcomes::owners`, for which the simulator's clients got principals. The open case is its expected failure.

**Cost.** One lookup for each write. A restricted principal's write logs about 35 more bytes, and its client has three outcome records for each block instead of one. A resend that crosses `upgrade finalize` or a change of its principal can end with `outcome_unknown`. After such a change, the client's own query of an earlier id is `expired`.
