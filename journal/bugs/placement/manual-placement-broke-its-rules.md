# `migrate` broke the zone rule, and pins moved

**Found by** a model tester of placement.

**Symptom.** `migrate` beside a restarting backup put two copies into one zone. After an outage of over 10 s, a pin belonged to a server that no operator had chosen.

**Cause.** The choice of the replaced member ranked a lagging copy above the zone rule. A repair overwrote the preferred primary and kept the pin.

**Fix.** The zone rule ranks first. A pin stays with its server, which gets its copy back even while balancing is paused. It passes to a successor at the same address, and a drain or removal ends it with a warning.

**Test.** `migration_beside_a_restarting_backup_keeps_three_zones`, `pinned_primary_returns_after_its_copy_was_repaired` and `drain_ends_the_pin_instead_of_moving_it`.

**A regression.** A model tester of placement found that the return to a pin after a zone's outage replaced the primary, even if that was its zone's only copy. A member of a zone above the limit is now replaced first, also by `migrate` and the balancer. `return_to_a_pin_after_a_zone_outage_restores_three_zones` failed before.

That order removed a live copy beside a dead one, as a model tester of the fix showed. A copy that is not current now goes first again
(`move_replaces_a_dead_copy_before_one_in_a_zone_above_the_limit`).
With that order, `pin_return_breaks_zone_rule.py` failed again in one run of a debug build, although its scenario passed.
The return to a pin replaced a copy that was only briefly not current, even the only one of its zone. It now waits for three current copies
(`return_to_a_pin_waits_for_the_restart_of_the_only_copy_in_a_zone`, which failed before), so a pin returns later while another member is down.

## `balance pin` moved a partition

A model tester of overload migrated a partition, restarted its primary, and pinned it. The role returned to the earlier target, because a pin kept an operator's earlier choice.
A new pin now takes the present primary (`pin_keeps_the_present_primary_instead_of_an_earlier_migration_target`, which failed before). `balance spread --pin` pins each move as it ends,
so that a failover during the command does not change its result.

**Cost.** Not measured.
