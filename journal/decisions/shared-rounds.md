# Shared rounds, and the cost of a round

Date: 2027-01-08. Area: replication and placement. Status: current.

One batch per server and turn, and one acknowledgement that selects its parts.

## Problem

A worker touches each partition about once per turn, so a round carries about one transaction. Appends and their
acknowledgements were 5.7 of the 8.4 frames of a transaction. Replication took about 15,000 of a checkout's 50,200
instructions over the three copies, without applying the entries.

## The acknowledgement

| Option | Verdict |
|---|---|
| "Everything up to batch N", with a list of exceptions | It must know the connection, because a reset loses batches. It also makes a read wait for the sync of the writes in its batch, and for the slowest worker of the receiver |
| Repeat the partition, epoch, round and index of each part | Needs no state at the sender, but saves few bytes |
| **Name one batch, and select its parts by a mask** | A worker answers its own parts, once for each sync that they wait for. Whatever is rejected, queued or lost is simply never selected |

Only the last was built. The sender keeps each batch in a slot until all its parts are answered. A queue in place of the
slots would stop behind one lost batch, and any bound on its length would ignore a slow follower for good.

## Each change by itself

`bench/count-instructions`, all three copies, disk durability. The time is that of `core_cost --disk` for the mix,
with the builds running at once on one CPU of a busy machine, three or four times. Each row is against the one before it.

| Change | Read | Cart write | Checkout | Mix | Time |
|---|--:|--:|--:|--:|--:|
| Before | 4,792 | 13,427 | 50,188 | 18,293 | |
| One batch per server and turn (`d02f7b0`) | -195 | -278 | -1,129 | -456 | **+2 to +6%** |
| A steady primary commits on the acknowledgement (`3b14e71`) | -524 | -1,088 | -2,575 | -1,328 | -3 to -8% |
| A disk record with fixed-width fields (`95c193e`) | -55 | -763 | -1,835 | -790 | -3 to -6% |
| One copy for a run of entries; no prefetch of the service (`cbc29c1`) | -112 | -149 | -592 | -217 | 0 to -3% |
| Prefetching the held outputs | +30 | +51 | +23 | +39 | -2 to -3% |

Frames per transaction fell from 8.4 to 2.7, and network bytes from 917 to 838. Disk bytes rose from 631 to 641.
Replication now takes about 8,000 instructions of a checkout, 2,500 of a cart write and 1,200 of a read. That leaves out about
1,100 more in `memcpy` for a checkout, probably because callgrind counts each byte of a large copy.

**We expected the batches to be the gain, and alone they lost time.** A frame was cheap. The cost was the visit to each
partition: every acknowledgement made the end of the turn check the members, the handover, the timers and the congestion.
The batches matter because they list the partitions before the visits. `core_cost` has no sockets, so it does not show the
saved bytes.

A primary is *steady* if its followers are exactly the two other members, both were sent everything, and nothing is changing.
Any other event clears the flag, and the simulator asserts the condition after each turn. The retransmission timer is no
longer cancelled: it fires, and finds nothing to do.

## Mistakes

- **Fixed-width batch headers.** A batch of one part and its acknowledgement took 108 bytes against 66 before, and the
  overload scenario, whose CPU time follows the bytes, refused requests below its capacity. Large clusters have such
  batches too. With varints for the fields of a whole message it is about 65.
- **Dropping the prefetch of held outputs** looked free in instructions. `perf` showed 3% of the samples there.

## Not built

- **One queue of held outputs per link.** Either follower can release an output, and a partition takes its outputs along to
  another worker, so they stay per partition. After the prefetch, what such a queue could save is two cache lines per round.
- **A log per group of partitions.** The three functions that visit partitions for replication had 13% of the samples of
  `core_cost`, generator included, before the last change. A group would save only a part of that, and would have to move a partition between logs.
  [A later entry](group-log.md) measures its bound.
