# A distant backup never counted as caught up, and blocked moves

**Found by** a model tester of the core. With 30,000 writes of 700 bytes a second and one member at a round trip of 40 ms, the partition was always `degraded`.
That member did not rejoin after a restart, and a move to it, or between two other servers, waited without an error.

**Causes.** A follower had to be within 512 KiB of the commit index, but one that keeps up lags by the write rate times its extra delay.
And a move waited for a comparison that only three caught-up members could start.

**Fix.** A follower is also caught up while it reaches each sampled commit index within the failure timeout. A move's comparison starts once all members follow the log, however late.
It still waits for a member that is copying an image or a backlog. The tester's moves now take 0.2 and 3.1 s, and the restarted server is ready after 2.3 s.

**Tests**, which all failed before: `distant_backup_rejoins_and_stays_current_at_a_high_write_rate`, `move_finishes_at_a_high_write_rate_to_a_distant_target`,
`move_finishes_at_a_high_write_rate_beside_a_distant_backup` and `move_finishes_beside_a_backup_that_is_never_caught_up`.

**Cost.** A current member may be up to a failure timeout behind, so commits can wait that long when the other backup stops. A quorum still counts only acknowledged entries.

## A third member without a usable copy

**Found by** a model that read the code. A move waited for its comparison until the third member had copied an image, and without end if that member's disk had stalled.

**Failed attempt.** Such a member counted like a failed one, so that the move needed no comparison. A model tester then moved a partition with one diverged backup during a stall of 2.5 s.
The move duplicated that backup, and `verify` discarded the last correct copy, in 5 of 5 runs. That is worse than the wait, so the change was undone.

**Open.** The expected failures are `move_finishes_while_the_third_member_copies_an_image` and `move_finishes_while_the_disk_of_the_third_member_is_stalled`. A real server with a stalled disk
exits after `--disk-timeout-ms`, which ends the wait.

## A target with slow syncs

A model tester saw `migrate` take 43 to over 60 s. In the simulator, under writes, a move to a server with syncs of 150 ms takes 3 s. With 300 ms the target lags by more than a cutover may pause, so
each handover gives up, and no write is delayed. A move to a new server then fails after 5 s. One to a member had no answer after 30 s, because the planner repeats its command 20 times. That is unchanged.
