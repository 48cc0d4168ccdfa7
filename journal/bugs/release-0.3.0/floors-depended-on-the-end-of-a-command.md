# Floors depended on one clock, and on the end of a command

**Found by** model testers of the standby, the disks and suspected faults.

| Symptom | Cause |
|---|---|
| After all servers restarted during `promote`, up to 197 of 200 ids that the source had committed were `aborted` | The servers had only cached the skipped client generation, and each primary took its floor from that cache |
| After a lossy recovery on a survivor whose clock was 90 s behind, 20 of 20 UUID keys committed again | A partition opened with a floor from its primary's clock. The command then sent the median of the primaries, which was that same clock |
| The same after a restore into servers that were all an hour behind | The median ignored the backup's own time |
| After an interrupted `recover`, new ids were `expired` for two minutes. An interrupted `restore` could not be repeated | Only a promotion recorded whether its last steps had run |

**Fix.** The three commands now share one logic, and there is no new floor.

- The entry that opens a partition already held the command's time, and now also holds the generation of a restore or promotion. The primary derives both floors from it before it
  serves (`opening.rs`), so the last steps only end the uncertain generations and cover the command's own duration.
- That time is the median of the command and all servers, also for an import. A clock that is over 6 s before the last commit of the source or the survivor does not count, unless all are.
- A primary whose clock was over a day behind silently lowered a stated floor. It now refuses it, and so does `retire-source`.
- The partition keeps a record until the command's last request. A repeated `restore` or `recover --accept-data-loss` finishes whatever has that record.

The simulator's operator had a clock 21 years ahead of its servers, which no floor had read before.

**Tests.** `standby::floors`, `lossy_recovery_dates_its_floor_by_the_command_and_not_by_the_survivor`, `primary_whose_clock_is_days_behind_refuses_a_floor_instead_of_lowering_it`, and the two
`..._is_finished_by_a_repetition` on real processes.

**A regression.** Servers briefly reported their [agreed time](agreed-time.md) to commands. Two servers that disagree both adopt the earlier clock, which so outvoted the command, and the survivor's script failed again.
They report their host's clock (`clock_that_two_servers_have_adopted_counts_once_for_the_floor_of_a_command`).

**Rejected.** If each primary ended its uncertain generations by itself, the next to open would start two higher, and a restore of 4,096 partitions would age all keys by days.

**Cost.** One record and one request for each partition. The record needs cluster version 2, so before `upgrade finalize` a repetition does not take the last steps. A silent server delays each of an import's
floors by a second.

**Remains.** If most clocks are behind by less than the backup's age, nothing contradicts them but the command's clock. That looks exactly like one clock that is ahead, and following it would let one
machine refuse all UUIDs for as long as it errs.

## One clock that is as far ahead as the source

**Found by** a model tester of the captures, with a backup of 0.2.0 whose commit times were an hour ahead. One clock that was as far ahead was the only one that counted, so the restored cluster refused all new UUIDs for an hour.

A second tester showed the same for `recover`. The first fix refused that clock only if the command contradicted it, so it still decided when the command ran on its machine. There it counted twice, and
also won the median of four clocks when the commit times were correct.

**Fix.** Two servers must have reached the time within 6 s, and two must not have passed it. The command may share a server's clock, so it confirms only a single server. Otherwise the command fails before it opens
a partition, and prints each clock. Ignoring the clock would be wrong when it is the only correct one, because a lower floor commits keys twice.

**Tests.** `one_machine_does_not_decide_against_another`.
`clock_that_two_servers_have_adopted_counts_once_for_the_floor_of_a_command` now expects the refusal, and then checks the same floor. In `lost_uuid_never_commits_after_a_promotion_with_slow_clocks_...`, the clocks now fall behind after the command has read them.

**Cost.** A restore, promotion, recovery or import waits for an operator to correct the clocks if only two servers answer and they differ by over 6 s, or if most are behind the data's last commit. A correct command used to decide both cases.

## A refusal for the clocks began the promotion

**Found by** a model reviewer of that fix. `promote` read the clocks only after it had frozen the standby. Its refusal ended the following, and the repetition skipped the check of the source. If the operator
had started the source again in between, both clusters accepted writes. A refused `switchover` left the source fenced and claimed.

**Fix.** Both commands also check the clocks before their first change.

**Tests.** `repetition_of_a_promotion_that_was_refused_for_its_clocks_checks_the_source`, `commands_that_are_refused_for_their_clocks_do_not_fence_or_claim_the_source` and
`lost_uuid_never_commits_after_a_promotion_with_slow_clocks_before_the_opening`.

**Cost.** A server of the standby that does not answer delays the command by one more second. Clocks that go wrong during the command still interrupt it.

## Three different clocks confirmed the middle one

**Found by** a model tester of the manual. With clocks at 0, -15 and -30 s, `restore` succeeded, and a UUID key committed twice in 4 of 4 runs.

**Cause.** The servers that had reached the time and those that had not passed it were counted separately. The middle one of three clocks always has two of each.

**Fix.** Two servers must each be within 6 s of the time, as the manual says. `recover`, `import` and the `standby` commands use the same function.

**Test.** Four more cases of `one_machine_does_not_decide_against_another`.

**Cost.** These commands now wait for an operator to correct the clocks if no second server is near the median, even if that is correct.

The same tester saw `status` call a clock "ahead" that was behind, because one warning named all wrong clocks with the largest offset. Each direction now has its own warning (`status_names_the_direction_of_each_wrong_clock`).
