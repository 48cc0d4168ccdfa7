# `recover` skipped its confirmation without a terminal

**Found by** a model tester of the operator's tools.

**Symptom.** Under `ssh HOST COMMAND`, `recover --accept-data-loss` without `--yes` asked nothing, and discarded 20 acknowledged orders.

**Cause.** It asked only if its standard input was a terminal, and otherwise went on.

**Fix.** Without a terminal it shows the plan and refuses, unless it has `--yes`. It does not read a pipe, which may never end.

**Test.** `a_single_stale_copy_continues_only_if_data_loss_is_accepted` asserts the refusal before its lossy recovery.

**Cost.** A script that forces a recovery needs `--yes`.
