# One wrong clock, or one old reading of it, dated everything

**Found by** model testers of clocks, commits and reads.

| Trigger | Effect |
|---|---|
| One clock a year ahead for 2 s | Commit times led for two years. `restore --until` omitted 20 of 21 orders, a dead standby had a lag of 0, `switchover` fenced too early, and a day later new UUID keys were refused |
| One clock ahead during `init` | Unused UUID keys were `expired` for as long as it had been ahead |
| A clock beyond 2262 | From the code: commit timestamps passed the limit that clients may send back |
| A stall of 40 ms inside a turn | Commits were dated before their requests, or a cut's timer raised the clocks by up to a period |
| `recover` just after a crash | The voters' ceilings put commit times 0.3 s ahead |
| A `min_timestamp` from a principal that may write every table | Commit times led by up to 5 s |

**Cause.** A worker took its host's clock, read once in each turn, as the time. Commit timestamps never fall, so one reading bound the whole cluster.

## Fix

One rule (R70) replaces the host's clock by the **agreed time**, in `AgreedClock`. From cluster version 2 on, each pong carries the clock of its sender.

- A worker uses its host's clock while that is within 10 ms of the median of itself and the peers that it pings. So with agreeing clocks no estimate enters a commit time.
- Otherwise it continues the median on its monotonic clock, logs a warning, and `status` names the server. Clocks are held as offsets from the monotonic one, so a step is refused at its first reading.
- A sample is an interval, from the ping to the pong. A host that most intervals permit is not contradicted, however slow the links are.
- A step of the median counts only after a second round of pings, so two errors in a row are no majority. A tie keeps the agreed time.
- A new process serves no partition, and raises no commit clock, before it has compared its clock. If only two clocks answer and disagree, it takes the peer's agreed time, or else after a failure timeout the earlier clock.
- Without recent samples, a worker follows the drift of its host, and one without copies discards its agreed time ([drift](monotonic-drift-refused-correct-clocks.md)).
- A clock beyond 2200 counts as unset.

The driver reads the wall clock with the monotonic one after each input. A cut's timer checks the wall clock before it closes. A voter ignores a forced election until its ceiling has passed, and every principal waits for a `min_timestamp` that leads by over 100 ms.

Commit times can still be ahead, after release 0.2.0 or a step of most clocks, so no duration is a difference of commit and wall time alone:

| Use | Now |
|---|---|
| The lag of a standby, and the age of a backup | At least the monotonic time since the cut advanced |
| `switchover` | Waits for a cut above the source's commit clocks |
| `--until`, `--as-of` | Refuse a time whose cut is still in the future, or was when its manifest or a later one was stored ([limits](past-clock-step-hid-a-lead.md)) |

**Failed attempt.** The first comparison waited for the failure detector's next check. That delayed the first commits after `init` by 25 ms and failed 20 scenarios, so a worker now pings at once.

**Tests.** `clocks::agreed_time`, the unit tests of `AgreedClock`, and `timer_after_a_stall_closes_no_cut_ahead_of_the_wall_clock`. Random runs step the clock of a running server during their other faults, and assert that no commit clock leads.
Two seeds found leads of 30 and 153 ms: a voter restarted with a clock that was ahead, which shortened its wait for its ceiling in a forced election (`clock_that_is_ahead_does_not_shorten_the_wait_for_a_ceiling`).
The scenarios of R24 to R39 still make the servers adopt wrong clocks, because safety must not depend on this rule.

## Cost and limits

A pong is about 15 bytes longer, and each read of a socket reads one more clock. `recover` can take 0.5 s and one election timeout longer just after a crash. With over 100 ms between commit clocks, any client's request can wait for a cut.

The majority is that of the [running servers](minority-of-clocks-was-a-local-majority.md). If most of those are wrong together, nothing tells that from a correction. The cluster follows them, and `status` reports the lead once they are corrected.
A floor of UUID keys that such a time has raised stays, because lowering it would let a deleted key commit again.
