# Migration: one stream, from a backup, with a small window

Date: 2027-01-06. Area: replication and placement. Status: current.

One stream from a backup instead of dirty rounds, so a copy ends at any write rate.

Up to [the cutover between machines](#the-cutover-between-machines), measurements are from one 8-vCPU AMD EPYC virtual machine with four one-worker servers on loopback:

```sh
stampede bench migration --durability memory --stock-rows 100000 --shoppers 100000 --moves N
```

A 500 MB partition takes 30,000 transactions a second, a fifth of them multi-partition. The machine is noisy: without any move, the
same rate has a checkout p99 of 7.5 ms. "Cutover" is the longest gap between 1 kHz write probes during the whole move, so it includes
every stall of the machine.

## One stream against dirty rounds

Classic pre-copy sends all rows, then the rows written meanwhile, and so on, and pauses writes for the last round. The single stream
interleaves one pass with the log. `journal/models/precopy.py` models both for 2.5 million rows of 200 B. The rounds stop once one fits
in 10 ms, or after 30. These are predictions, with bandwidth as the only cost.

| Link | Writes/s | One stream | Dirty rounds, uniform | Dirty rounds, Zipf 0.99 |
|---|---|---|---|---|
| 190 MB/s | 30,000 | 2.7 s | 2.7 s, 3 rounds, pause 4 ms | 2.7 s, 3 rounds, pause 2 ms |
| 190 MB/s | 150,000 | 3.1 s | 3.1 s, 5 rounds, pause 3 ms | 2.8 s, 4 rounds, pause 2 ms |
| 190 MB/s | 500,000 | 5.6 s | 4.8 s, 10 rounds, pause 7 ms | 3.1 s, 5 rounds, pause 7 ms |
| 190 MB/s | 900,000 | 50.0 s | 12.5 s, 30 rounds, pause 75 ms | 3.5 s, 7 rounds, pause 9 ms |
| 190 MB/s | 1,200,000 | gives up | 35.0 s, 30 rounds, pause 1019 ms | 3.8 s, 10 rounds, pause 10 ms |
| 20 MB/s | 30,000 | 35.7 s | 34.2 s, 8 rounds, pause 6 ms | 27.6 s, 6 rounds, pause 4 ms |
| 20 MB/s | 90,000 | 250.0 s | 98.2 s, 30 rounds, pause 223 ms | 32.6 s, 12 rounds, pause 8 ms |
| 20 MB/s | 150,000 | gives up | 459.0 s, 30 rounds, pause 14573 ms | 39.9 s, 30 rounds, pause 31 ms |

The expectation was that dirty rounds stop converging well before the stream does. **That is wrong.** Both converge exactly while the
link is faster than the writes. Rounds also send fewer bytes, because repeated writes to a row collapse, and under skew they finish on a
link that the stream cannot use at all.

The stream stays, for other reasons. A target that cannot take the log cannot be a replica afterward, so finishing on such a link gains
nothing. The stream's pause is one election at any write rate, while the last round grows from 4 ms to 75 ms as the rate nears the link's.
It needs no dirty set, and so no work on the write path. And the same code serves repair, checkpoints and backups.

## From a backup against from the primary

A temporary patch made the primary name itself as the source. Runs alternated, five moves each.

| Source | First move | Other moves | Checkout p99 | Worst cutover |
|---|---|---|---|---|
| Primary | 4.5 s | 2.1 to 5.1 s | 10.8 ms | 17.8 ms |
| Backup | 4.0 s | 1.3 to 1.8 s | 9.5 ms | 19.6 ms |
| Primary | 4.5 s | 1.7 to 2.0 s | 9.5 ms | 31.7 ms |
| Backup | 4.3 s | 1.6 to 1.9 s | 9.9 ms | 34.5 ms |

At this rate the primary has spare time, and the difference is within the noise, with two runs each. The backup is preferred because a
partition usually moves when its primary has none. That case was not compared.

## The window

**Too large for a slow link.** With a fixed 1 MiB window on a simulated link of 500 kB/s, pongs queued behind two seconds of image. The two
servers suspected each other, the copy restarted, and the move neither finished nor failed in 30 s. The window now shrinks while a part takes
more than 50 ms to be acknowledged, and the move ends with its reason.

**Too large for a fast one.** The target applies whatever has arrived in one turn. With 1 MiB it had up to 110 turns a second of about 6 ms, and
every checkout with a stock row on that server waited for several of them.

| Window | Moves | Cart write p99 | Checkout p99 |
|---|---|---|---|
| 1 MiB | 3.9, 1.8, 2.4, 2.6 s | 69 ms | 725 ms |
| 192 KiB | 3.8, 1.4, 1.4, 1.4 s | 6.0 ms | 12.9 ms |

One run each. The smaller window was also faster. Before admission control limited the requests in flight, the first row's checkout p99 was
30 ms, so the 725 ms is probably that limit reacting to the long turns. A fixed small window would cap the speed between machines, so the limit is
96 kB plus what 100 MB/s sends in the shortest round trip seen. A saturated source counts its own queue delay as the round trip, and sends up to
16 parts per turn instead of 2.

## A cutover of 160 ms

The simulator showed rare cutovers of 160 ms instead of 1 ms. The primary told the target to take over in the same flush in which the handover
began. The transaction service was suspended after that and logged one more entry, which the other backups received. The target then lost its
election on log comparison. The notice now waits for the flush after the suspension.

## Results

| Run | First move | Other moves | Cutover, median and worst | Checkout p99 |
|---|---|---|---|---|
| Memory, 20 moves | 5.3 s | 1.2 to 4.0 s | 8.4 ms, 26.1 ms | 6.2 ms |
| Memory, 20 moves, before the store's page-fault change | 5.4 s | 1.3 to 3.2 s | 12.9 ms, 31.1 ms | 10.9 ms |
| Disk, 5 moves, before that change | 9.3 s | 5.9 to 6.2 s | 17.6 ms, 42.4 ms | 22.0 ms |

The first move is slow because the target touches its memory for the first time. With disk durability the latency bound is missed here; all four
servers share one virtual disk.

## The cutover between machines

Between machines with a round trip of 2 ms, the worst gap of 20 moves was 34, 43, 59 and 62 ms. The benchmark did not say whether a
gap belonged to the cutover or to the copy. It now reports when each began, and a temporary patch logged slow turns, slow syncs, silent
connections and the steps of the handover on every machine. Both kinds occurred.

### Round trips

The simulator measures the gap between the commits of 1 kHz probes, with a round trip of 10 ms. `cutover.rs` asserts the last row.

| Protocol | Gap, in round trips | If the client must connect |
|---|---|---|
| Drain, tell the target to campaign, redirect once its first append arrives | about 4, by counting messages | 5.1 |
| Redirect when the target is told, so that requests travel during the election | 2.6 | 3.1 |
| The members vote on a notice behind the last entries | 1.1 | 2.1 |

The second step was not enough. Under load a round trip took 4 to 5 ms, and the requests of the pause then reached the new primary in one
burst, in turns of 5 to 15 ms. In 41 moves, handovers had gaps of 10 to 67 ms, and two of about 140 ms. In those two the target was losing CPU
time to the hypervisor, and the primary paused for 27 and 77 ms just to wait for its acknowledgement. "Caught up" allowed a lag of
512 KiB, which is some 60 ms of writes.

So the primary now **serves until the successor keeps up**, and only then pauses. It tolerates a lag of a sixteenth of the time that it has
waited. A fixed limit would either accept a backlog or never accept a more distant server.

**Votes without a request.** Sending the old notice right behind the last entries does not work. The target's request for votes would
depose the primary before its last acknowledgements arrive, or overtake the entries on the way to a backup, and the held outputs would be
lost. Instead the notice goes to every member, on the connection of the entries, so each acknowledges in the old epoch before it votes
in the new one.

This is safe for Raft's reasons. A voter still grants one durable vote per epoch and accepts no entry of an earlier epoch afterward. But it
compares its log with the primary's, and the successor may have missed the last entries and be campaigning for that epoch by itself. So a
vote now carries the voter's last position, and the candidate counts it only if its own log reaches that. A test scripts that case. A vote
that overtakes the successor's entries is ignored, and asked for again once the old primary has voted.

**The cost:** the notice cannot be revoked. If the successor fails after it, the members hold an election, and commits pause for 190 to 250 ms
in the simulator. The old primary could win that and repeat the failure forever, so a primary that inherits a joint configuration that
removes it now leaves first.

**Redirects to the successor are not cached.** A route for the next epoch would outrank every true one if the handover failed.

### The copy

The remaining long gaps in the traces were of two kinds, and neither is the server's:

- A machine's network was silent in both directions for 30 to 60 ms while its workers ran. This happened on most machines at once, the
  generators included, a minute after they started, when each freed 110 MB. A later pause of one primary caused the 49 ms of the last traced run.
- The hypervisor took a quarter to a half of the primary's CPU time. Turns of 20 to 60 ms then followed each other.

The wrong guesses were page faults, the return of freed memory, and image parts ahead of commit traffic. Most slow turns had no fault, a run
without any purging had the same gaps, and the primary neither sends nor receives the image. Two untraced runs on a small loop device had
gaps of 52, 74, 135 and 153 ms whose cause is unknown. [scaling.md](../measurements/cluster-runs-0.1.0.md#hot-rows-and-migration-between-machines) has every run of the final protocol.

A faster copy would meet fewer stalls, but a larger window bought little:

| Window between machines | Moves of 500 MB, s | Cart write p99, ms |
|---|---|---|
| 96 kB and 100 MB/s for a round trip (kept) | 9.1 to 11.4 | 15 |
| 96 kB and 300 MB/s; the same machines | 7.6 to 10.0 | 29 |
| 1 MiB, on a set with a slow disk | 15 to 25, with 22 ms of queue | not recorded |
| 1 MiB, on another | 3.7 to 6.9, and one of 36 | 75, with a stalling primary |

One run each. The window of 1 MiB is the one that ruined the latency on one machine.

### 150,000 writes a second

Some runs on one machine never ended a move. The lag of a follower included the uncommitted entries, which alone exceed 512 KiB at that rate
once a round takes 10 ms. It now counts from the commit index.

With that, three runs of `--durability memory --workers 2 --partition-mb 20 --moves 20` on a machine that was also compiling had worst gaps of 11,
129 and 1,104 ms. The median of the first was 3 ms. The other two were void: the generator lagged, and the servers shed requests. Before the
change, two runs had 15 and 41 ms and a third did not end in 100 s. One worker carries the whole partition, and has little headroom at that rate.

## The target's syncs

With disk durability a move of 500 MB took twice as long as with memory, because each window of about 170 kB waited for a sync on the target. The
acknowledgement of a part now waits only for the part that is 16 before it, so a slow disk still paces the source.

`stampede bench migration` on idle 32-core machines, one run for each build. The later one has other changes too.

| | Moves, s | Checkout p99, ms | Longest gap, ms |
|---|---|---|---|
| Before | 3.2, 3.4 | 4.7 | 3.4 |
| After | 1.6, 1.6, 1.8 | 4.1 | 2.6 |

One second would need a larger window, which [lengthens the target's turns](#the-window).
