# An interrupted `migrate --pin` moved the partition without pinning it

**Found by** a model tester of the operator's tools, who stopped the command during the copy.

**Cause.** The command sent the pin as a second request, after the move.

**Fix.** One request, `MigrateAndPin`, logs the pin with the move, whose success applies it. Pinning first would leave a pin at the source after a failed move.
The flag trails the record, so earlier records still load.

**Test.** `move_pins_without_its_client_and_its_planner_unless_it_is_cancelled`.

**Cost.** Servers of the previous release refuse the request, so `migrate --pin` needs the command of their release.

A model tester of this fix unpinned during the move, and the pin was set afterward. Unpinning now clears the move's flag (`unpinning_during_a_move_cancels_its_pin`).
