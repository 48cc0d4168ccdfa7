# The guide on undoing an update left wrong prices

**Found by** a model tester of the backups. It skipped prices that the job had removed or set to NaN, and turned 25.0 into 25.

**Cause.** Its condition `eq` is false for NaN and for an absent field. jq 1.6 holds every number as a double.

**Fix.** The steps use Python, whose JSON keeps integers and floats apart. Each repair reads the row, and is guarded by its version where no comparison can match.
The version of the export would not do, because every sale since has changed it. A price that the job has added is now removed.

**Cost.** Two requests for each repair.

**Test.** `guide_undoes_a_bad_update_and_keeps_later_writes`, which runs the guide's commands.
