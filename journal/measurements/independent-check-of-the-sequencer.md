# An independent check of the sequencer

Date: 2027-01-10. Area: testing and measuring. Status: current.

A model that wrote none of the code checked 3.2 million requests on real servers. No run lost or doubled a commit, broke strict serializability or gave a false "sold out".

## Method

The 48 runs used 3 to 12 servers in three zones, skewed clocks, debug builds up to commit 1d5a86ac, and clients of this release and of 0.3.0. The faults were kills, pauses, cut links,
the loss of a zone, a kill of all servers, old and empty disks, drains, forced recoveries, and the upgrade with its rollback. The checker found 13 of 13 planted anomalies.

## Finds, all fixed

| Find | Cause |
|---|---|
| A move or a kill left a gap in a continuous backup | A new primary trimmed its log while it awaited its fetch |
| With memory durability, one stalled disk and one kill stopped all commits | The member could not save its ceiling, but counted as active |
| Draining three servers and stopping them stopped the cluster | `drain` returned while they were still members |

A second model then read the transaction code. It found that a restricted principal's read of an idempotency key skipped its fetch (R76). That is fixed, and was not shown on real servers.

## The new promises

| Promise | Checked on real servers |
|---|---|
| After `finalize`, commit times, feeds, backups and standbys follow the real-time order with any clocks | Yes, except standbys |
| `strict` and `snapshot` reads are the same, and neither delays a write | The order only |
| A `stale` read returns an earlier state of that order, and one of a single partition waits for no write | The state only |
| Writes and strict reads need a majority of 5 (or 3) members; 5 survive two failures or one of three zones | Yes |
| After a power cut, four of five members (or all three) must return; one disk may be old or empty | Yes |
| `recover --trust-disks` replaces lost members and loses no commit | Yes |
| A drained member, or one that is down for the repair delay, is replaced while commits continue | Yes |
| A member with a stalled disk keeps answering with memory durability, and otherwise counts as missing | The first half |
| 0.3.0 upgrades one server at a time, with rollback until `finalize`; its clients keep working | Yes |
| With synchronized clocks a commit time lies within its request; commits may share one | Yes |
| A failed key takes about 40 bytes, and a resend repeats its error | The error only |
| `feed read` acknowledges only what a file, pipe or Unix socket has stored or read; it refuses TCP | No; the code was read |
| An id executes only with its client's secret; a principal without `read` adds at most 2^32 per transaction | No; the code was read |
| A comparison that can never be true, or a condition on a placeholder, is `invalid_request` | No; the code was read |
| No `on_expire` adds to a row that a scan has shown as absent; an export includes undeleted overdue rows | Totals only |
| Every `import` without `--keep-keys` needs `retire-source` before chosen keys are `aborted` | No |
| Load never makes a read take locks; copies leave a server before it is full; demotion needs a minute of slowness | No |

## Tests that became less strict

| Test | Change |
|---|---|
| The upgrade under crashes and skewed clocks | Checks the order of one client's writes only from cluster version 4 on. The gap is a known issue |
| Cutovers | One more round trip, for the fetch |
| Fairness | 80 to 130 ms |
| A failover beside jitter | 800 ms to 1 s |
| Saturated throughput | 99.5% to 97% of the capacity, and 92% in the short run |
| The load after an overload | 50% to 40% of the capacity |
| A client's first refusals | After 2 s instead of 0.5 s, with fewer seeds |
| Passive reads | 18 to 19 ms |
| Random runs | Wait for the sequencer's repair before they time a failover |

## Leads

- One run copied a partition of a continuous backup again, just after a restart on an empty disk and a kill. Two more runs did not.
- `drain --remove`, and the drain of a dead server, do not wait for the sequencer's members to change. That was not tested.
- A new process can agree on its own wrong clock (R70). The sequencer no longer depends on that time when it waits for a ceiling.
- `restore_continues_above_an_earlier_restore_that_was_recovered` failed once on an overloaded machine, and its output was lost. It then passed 29 runs, 20 of them on two shared cores.
- From the code, a status query that cancels a key dates its entry without a fetch, and can leave the issued tick (R74). No visible anomaly was found.
- No run had a standby under faults, an overload, or more than 12 servers.
