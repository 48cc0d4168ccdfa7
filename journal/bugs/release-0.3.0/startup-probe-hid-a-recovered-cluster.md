# The startup probe hid a recovered cluster

**Found by** a model tester of the operator's tools.

**How it showed.** After a power cut that one of three machines did not survive, `recover --trust-disks` made the other two commit. But the manifest's startup probe was `/readyz`, which needs all three,
and Kubernetes runs no readiness probe before it has passed. So the Service had no endpoint.

**Cause.** A pod has one condition, `Ready`, which releases both its traffic and the next step of a rollout or an eviction.

**Fix.** `/startupz` equals `/readyz`, unless the process has taken part in a forced election. After one, a missing server does not fail the probe.

**A failed attempt.** At first every restart election counted, since an orderly rollout holds none. A model tester crashed a server during a rollout. The probe then passed for a second while that server caught up, and the next stop cost a quorum.
The second attempt missed the voters of a lossy recovery, which another tester found.

**Rejected.** `/servingz` as the startup probe lets a rollout stop the next pod before this one has caught up. A probe that only waits for the pod's own copies lets it continue beside a dead server.
A `preStop` hook that waits for `/readyz` would block scaling to 0. `publishNotReadyAddresses` sends requests to pods that are loading.

**Tests.** `trusting_two_disks_loses_nothing_and_the_third_server_rejoins` and `startup_probe_holds_back_a_rollout_while_another_server_is_down`. The tester's script failed before and passes. Nothing ran on Kubernetes.

**Cost.** One more endpoint. A rollout that is under way continues after a `recover`, so the guide says to stop it first. A link that is cut when all pods start still hides them all.
