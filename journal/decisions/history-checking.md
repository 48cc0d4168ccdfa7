# Checking histories, counters included

Date: 2027-01-06. Area: testing and measuring. Status: current.

Seeded faults on the real code, and a checker for counters as well as lists.

## The problem

List-append histories make the order of writes visible, but an append takes an exclusive intent. They
never exercise escrow, which is where overselling and a false "sold out" would come from. Additions
commute, so a counter's value does not say which additions a read saw, and finding a serial order for
arbitrary conditions is a search problem.

## Options for recovering the order

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Read the counter in the transaction that adds | An add and a get of one row need an exclusive intent, so escrow is bypassed |
| A marker row per addition in the same partition, ordered by row version | Trusts the versions of the system under test, and gives the order of application, which for concurrent additions need not be the serial order |
| Search for a serial order | Exponential in the concurrency, and ten minutes are 600,000 transactions |
| **Each addition also adds its own bit to a second field** | Chosen. It is still a pure add, and every read returns the exact set of additions before it. A counter is retired after 62 additions |

The sets that the reads of one counter return must form a chain. That orders each addition against each
read, and leaves additions unordered among themselves, as they are. These edges go into the same graph as
those of the lists and of real time.

## Conditions

If the graph has no cycle, each transaction's interval from invocation to completion is narrowed by those
of its predecessors and successors. A condition is then tested against the most favorable value in its
interval: helpful additions count as early as they can apply, and the others as late. Aborted additions
never count, so "sold out" caused by a reservation that later aborts is caught.

Testing conditions one by one misses two concurrent buyers of the last unit when a restock follows before
the next read, since each alone had stock. A second pass therefore checks that the decrements that are
certainly applied never exceed the increments that possibly are.

Both tests are necessary, not sufficient. They pass a wrong answer that some concurrent committed
addition could explain. In return they report nothing false: 100 seeds of a serial model with aborts and
lost answers pass, and all 100 with one dropped acknowledged write fail, for lists and for counters.

Two things turned out simpler than planned:

- A transaction with an unknown outcome needs no special case. It gets incoming edges from the reads that
  missed it, and outgoing edges only if a read observed it, so it can be in a cycle only if it committed.
- Real time needs no transitive reduction: a chain with one node per completion has linearly many edges.

One wrong guess: the first negative test rolled the model back by 40 steps, and one seed passed. A window
of 13 transactions need not contain an acknowledged addition, so the test now drops exactly one.

## Cost

On a loaded machine, with a development build, for 612,000 list transactions in 221 MB of JSON:
`stampede check` 8.5 s, `adya check` 28 s. The 607,000 counter transactions of the same run take 6.1 s.

## Ten-minute fault runs on real processes

`stampede bench faults --duration 600`, disk durability, 1,000 list and 1,000 counter transactions a
second. In every run both histories passed `stampede check`, `adya check` accepted the list history, and
every partition became healthy after every round of faults.

| Machine | Faults | Cluster | Fault count | Committed | Failed | Longest probe gap | Longest healing |
|---|---|---|---|---|---|---|---|
| 8 cores, two runs at once | One at a time | 4 servers of 2 workers, 4,096 partitions | 384 | 1,003,152 | none | 480 ms | 1.2 s |
| The same | Overlapping | 3 servers, 512 partitions | 1,017 | 973,945 | 1.7% | 3.8 s | 1.6 s |
| 32 cores at a load average of 50 to 70 | One at a time | 4 servers, 256 partitions | 331 | 970,470 | 2.3% | 538 ms | 2.3 s |
| The same | Overlapping | 3 servers, 256 partitions | 717 | 755,334 | 18.9% | 3.8 s | 4.3 s |

The first two ran commit `55ce889`, and the others a development build from just after `6f7ff0d`. Overlapping
faults take two or three copies at once, so refusals and long gaps are expected there. The failures of the
third run were mostly conflicts that lasted until the 3-second timeout; they did not recur on the quieter
machine with the later commit, and which of the two differences removed them was not isolated.

The first history load used 24 keys at any rate. With commits taking 10 to 30 ms on a busy machine, its
exclusive intents queued until the median was 2.4 s, and most of the history was timeouts, which prove
little. The number of keys now grows with the rate.

Both runs were repeated at commit `60b7f76`, side by side on 32 cores with `--no-pin`. The audit passed in
both, and `adya` accepted both list histories. One at a time: 373 faults, no failed request, a longest gap of
477 ms. Overlapping: 922 faults, 0.6% failed, a longest gap of 4.6 s; its generator lagged, so its latencies
are void.

Both were repeated on the server code of `366d54e`, side by side on ten CPUs each, with seeds 21 and 22. The audit
and `stampede check` passed in both, and `adya` accepted both list histories. One at a time, with the data
directories in `/dev/shm`: 354 faults, no failed request, a longest gap of 280 ms. Overlapping, on disk: 930 faults,
0.8% failed, a longest gap of 3.7 s.

## Failed transactions, deletes and re-inserts

An interactive transaction could report a failed condition that no serial order gives, and a million seeds had passed.
The checker dropped everything that an aborted transaction had read, and no condition ever tested a row that is deleted.

| Option | Judgement |
|---|---|
| Registers with deletes, and a search for a serial order | All absent states look alike, so a read no longer reveals its position, and the search is exponential |
| **A lock: two rows that exist while a counter is 1** | Chosen. The counter's additions commute, so they order nothing and hide no fault, but its bits reveal the order. "Exists" becomes a condition on the counter, which the checker already tests |

The validated reads of an abort now join the dependency graph, and one value must explain all reads and conditions of a
transaction on one key. With the old client, one seed in 2,000 failed, and one in 557 on a later commit. The checker still
tests each key alone, so it misses a failure whose conditions on two keys were each true, but never together.
