# A lossless switchover expires unused UUID keys

**Found by** a model tester of the operator's tools. It is open.

**Symptom.** The fence refused ten checkouts with a retryable error. After the switchover, all ten resends under their UUID keys got `key_expired`. No answer is false, but each checkout needs a new key.

**Cause.** Every promotion raises the UUID floor to its own time: when the partition opens (`record_new_lineage`), when the client generation skips (`record_generation_skip`), and by the command (`RaiseKeyFloor`).

**Why the floor stays.** A lossless cut holds every commit and cancellation in the source's log up to its fence. A reading of the code shows that this does not imply every floor that the source needs:

| The source | What the standby lacks |
|---|---|
| Was restored or recovered with a loss, and fenced before a partition logged its floor | That floor. The duty to log it is in the primary's memory, and derives from records that a standby does not adopt. A fenced partition runs no timer, so it never logs one |
| Was fenced before that command sent `RaiseKeyFloor` | The floor from the median clock. The fenced partition accepts it, but above the cut. Its provisional floor has only one primary's clock |
| Was recovered with a loss after its fence | The lost commits, although the cut reaches the fence that survived |

In each case only the promotion's own floor keeps a key of a lost commit from committing again. A safe fix needs each fence to state that its partition has no incomplete opening, the claim to confirm that no
recovery has followed, and all three steps to honor that on the standby's servers. Servers of 0.2.0 do not, so it also needs cluster version 2 there. None of this was implemented.

**Test.** `unused_uuid_key_commits_after_a_lossless_switchover` is expected to fail.
