# The load generator and its audit

Date: 2027-01-06. Area: testing and measuring. Status: current.

An audit that merges across generators; how Valkey is driven.

## An audit that merges

A minute at 3 million transactions a second places 36 million orders, from generators on several
machines. Comparing acknowledged with stored orders by list would move about a gigabyte between them.

| Option | Judgement |
|---|---|
| A bitmap of acknowledged sequence numbers per thread | Small, but it does not cover an order's shopper or items, and every auditing process needs all bitmaps |
| Store the ledger in the cluster | A lost tail could take the orders and their ledger together |
| **Sums of hashes** | Chosen. One count and one 64-bit sum per generator thread for the orders, and one for units. A unit's hash is linear, so "taken from each item" and "ordered of each item" compare without a table |

The price is diagnosis: a failed audit says which thread's orders differ and by how many, not which. The
servers' data is kept, and `--history` gives anomalies with their proof.

A checkout with an unknown outcome is not excused. The generator queries its status after the run, and the
audit fails without a definite answer. At first each query had one try. On 940 servers an audit ran during
the next overload, where a query is shed like any write, and 9,192 had no answer. P3 allows that, so the audit
was wrong. It now repeats them until none has had an answer for a minute. The large run was not repeated.

## Cost

One thread with the polling client, `flash-sale`, release build:

| Machine | Rate | Share of one core | Per transaction |
|---|---|---|---|
| 32 cores, shared and busy | 300,000/s | 68% | 2.3 us |
| 8 cores, quiet | 200,000/s | 51% | 2.5 us |
| The same, two threads | 200,000/s | 72% | 3.6 us |

At these figures ten threads reach 3 million a second; that rate itself was not run for this entry. In the
first profile, drawing and encoding requests and recording latencies were about 20%; the rest was the
client, copying and wake-ups. Wake-ups are why a second thread costs more, and why the default is one
thread per 150,000 a second instead of one per free core.

At `77947c0`, with the [client's prefetching](client.md#cache-misses), four threads sent 1.6 million a second to four servers of five workers. In three runs of 3 s
on a 32-core machine, the p99 of their lag was 0.28, 0.82 and 0.33 ms. Twelve threads at 4 million were not run.

`epoll_wait` rounds to a millisecond, which would be a tenth of the latency bound. Shorter waits are a poll
without a timeout and a sleep of at most 200 us, which delays an answer by that much.

## Getting 2,000 commits in flight

At 4,000 checkouts a second and a few milliseconds each, about ten are in flight. Stalling a backup alone
changes nothing, because the other one forms the quorum. What holds a commit open is a missing vote, so the
burst's checkouts each have a participant on the stalled server. The window is the home's vote timeout of
120 ms. On a quiet 8-core machine, and on two of its cores, the victim reported 2,326 to 2,404 intents. On
an overloaded machine it was 1,697 once, so the scenario repeats the stall, and reports what it measured.

Single runs on that 8-core machine, 4,096 partitions, disk durability, 20,000 transactions a second:

| Fault | Longest commit gap | Settled |
|---|---|---|
| Kill | 117 ms | 194 ms |
| Pause | 282 ms | 471 ms |
| Kill during a migration | 73 ms | 108 ms |
| Pause during a migration (void: the generator lagged) | 290 ms | 403 ms |
| Kill, everything on two cores, two runs | 109 and 225 ms | 186 and 412 ms |

## Mistakes

- The first bulk load treated `overloaded` as fatal, on the assumption that the client retries until its
  timeout. It has a retry budget. The load now uses the client's `Loader`, as `import` does, and the audit
  retries its reads.
- Loading large partitions saturates their server, so the balancer can spread them before the sale that
  is meant to provoke it. Balancing is now paused during that load.
- `--find-max` trusted every short trial. On a machine with noisy neighbors it halved its way from 200,000 to
  781 a second. A short trial that keeps up but misses the latency is now repeated once, and the reported
  run is always a fresh one, never the best of the trials. Lasting noise still ruins a search.
- Filling one of 4,096 partitions with 500 MB of carts by searching for keys takes 10^10 hashes. Shoppers
  in such partitions have 32 carts each.
