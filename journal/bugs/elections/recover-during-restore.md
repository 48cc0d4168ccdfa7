# `recover` and an unfinished `restore` waited for each other

**Found by** a model tester of recovery.

**How it showed.** Two servers lost their disks during a restore. `recover --accept-data-loss` failed because partitions awaited their restore, and
`restore` failed because others had no primary.

**Cause.** The command first records a possible loss of idempotency keys in every intact partition, and one that awaited its restore refused that.

**Fix.** It accepts that request, which reads and writes no row.

**Test.** `data_loss_can_be_accepted_while_partitions_await_their_restore`, which failed before. The fix has no cost.
