# Readiness ignored the sequencer's members

Date: 2027-01-10. Area: placement. Rule: none. Status: current.

A rollout that replaced each machine and waited for `/readyz` could stop all writes.

`rollout_that_waits_for_readiness_replaces_every_machine` failed in two of three runs on a busy machine: no write committed after the rollout.
The planner's verdict counted only the copies of partitions. A replacement can have all of them while the replaced server is still one of the
sequencer's three members, and stopping the next machine then leaves one.

The verdict now also requires that the sequencer keeps its quorum without any one member, in both halves of a joint configuration.
The test then passed six of six runs. Requiring that every member runs would also hold back a rollout while four of five do, which is safe.
