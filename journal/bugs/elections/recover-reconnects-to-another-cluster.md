# `recover` did not check the cluster when it reconnected

A model developer found this by reading the code. After its inspection, `recover` opened new connections by address. A cluster that had taken
over an address in between would have been sent the other's server addresses, a key loss and a skip of generations.

The plan now holds the cluster id, and both the new connections and the client are checked against it before any change.

Test: `recovery_plan_is_not_applied_to_another_cluster`. Cost: one routing request.

After that check, the command's client still followed a restore of the cluster at the same addresses, as every client does. A command that was suspended
meanwhile would have sent it the rest of its plan. That client is now pinned to its cluster (`client_of_a_recovery_does_not_follow_a_restore`).
