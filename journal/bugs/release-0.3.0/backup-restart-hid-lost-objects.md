# A start of a continuous backup hid the loss of its newest objects

**Found by** a model tester. `restore` refused a backup that had lost its newest manifests and changes. After `backup --follow` had started beside a cluster without a quorum,
it accepted that backup without 20 stored rows, and nothing logged an error.

**Cause.** The start did not read `HEAD`. It resumed the shortened chain, and at once overwrote `HEAD` with the last surviving manifest.

**Fix.** A start treats the chain whose named manifest is missing as damaged: it logs an error, counts the gap and takes a new base under a new number.
A resumed chain writes `HEAD` only after a new cut, so the predecessor of a lost chain does not erase the evidence either.

**Tests.** `loss_of_the_newest_manifests_with_their_changes_fails_a_restore` and `start_after_the_loss_of_the_newest_chain_does_not_reuse_its_number`. No test has a resumed predecessor.

**Cost.** Up to three more requests at a start.
