# The client: failure detection, resends and cost

Date: 2027-01-06. Area: limits, interfaces and operation. Status: current.

One state machine that probes instead of resending. A blocking Python request went from 140 to 79 us of CPU.

## Problem

Commits must resume within 100 ms of a kill and 300 ms of a silent failure, also when the dead
server was the client's only seed. A false suspicion must be cheap, because a busy server looks
silent. The load generator uses the public client, so one core of it has to drive several hundred
thousand transactions a second. And the retry rules (R11, R12) must exist once, in code that the
simulator runs.

## Choices

**One state machine, one transport.** `ClientMachine` holds all logic. `PollClient` runs it on mio.
The async `Client` is a tokio task that awaits the `PollClient`'s epoll descriptor, and Python wraps
that. A second transport on tokio sockets would save one `epoll_wait` per turn and would duplicate
connecting, TLS and buffering; it was not built.

**Probe, do not resend.** The obvious reaction to silence is to resend every outstanding request to
another replica. That multiplies the load exactly when a server is slow, and each resend puts an id
in doubt. Instead a suspected link keeps its requests, and one `GetRoute` per affected partition goes
to the other replicas. Requests move only when the route changes or the connection closes. Requests
that arrive meanwhile stay unsent, so they can fail as `unavailable` instead of `outcome_unknown`.

**No timer per request.** Timeouts are a dense array with a lower bound on its minimum. It is scanned
when that bound passes, which in a healthy cluster is about once per request timeout. Only backoffs
use a heap.

**A retry budget.** With backoff alone, a client offered three times the capacity sends each shed
request several times. A shed request is retried only from a budget of one retry per 20 successes. A
test that sheds everything holds 10,000 transactions to at most 10,500 requests.

**Prepared ids have their own client id.** Replies are confirmed in sequence order, so an id that the
application holds unsent would keep the home from forgetting every later reply.

## What went wrong

- **One counter per row for choosing the home.** A cold order row that shared its counter with a hot
  stock row tied with it and won by size; a test hit this after 1,675 checkouts. With two counters
  per row (count-min) the first such miss came after 56,733. A wrong home costs only speed.
- **A partition without a quorum gave `outcome_unknown`.** The surviving replica parked each request
  for 300 ms, refused it, and parked the retry, so a copy was outstanding at the deadline. Now a
  replica does not park a transaction whose timeout is shorter than the parking time, and after an
  `unavailable` refusal the client asks the server whether it is still the primary and, if not, stops
  sending. Answering with a redirect instead of the refusal also worked, but lost the server's
  explanation.
- **One list of waiting requests.** Found by reading, not by measurement: a pass every 2 ms tried
  every waiting request, and requests for an unavailable partition could fill the whole request
  table, so healthy partitions would have suffered. There is now a queue per partition, of which a
  pass tries the head, and waiting requests get at most half of the table.
- **`AsyncFnMut(&mut TransactionHandle)` for the closure.** It compiled in the tests, whose closures
  owned what they captured. A closure that borrowed a `&str` failed inside `tokio::spawn` with
  "implementation of `Send` is not general enough". The closure now gets a cloneable handle by value.

## Cost

`cargo run --release -p stampede-client --example client_cost -- HOST:PORT` runs 40% reads, 40%
writes of 200 B and 20% four-row checkouts. It reports the CPU time of the client's thread, which
includes the kernel and building the transactions. Three runs of 3 s against three local servers of
two workers, with memory durability and 4,096 partitions, on a 32-core virtual machine that other
jobs kept at a load average of 30 to 45:

| Driver | Client CPU per transaction | Transactions per second |
|---|---|---|
| `PollClient`, 1,000 in flight | 1.50, 1.56, 1.40 us | 299,000, 293,000, 475,000 |
| `Client`, 1,000 tasks on one thread | 2.02, 1.89, 1.88 us | 406,000, 508,000, 491,000 |
| `Client`, 1 task | 33, 59, 57 us | 4,000, 2,400, 2,600 |

The client's thread was not saturated in any run. An earlier run, against slower servers and so with
smaller batches, gave 1.98 and 3.11 us. The async layer adds about 0.4 us; it allocates a copy of the
operations, a command and a reply channel per request. Python's `AsyncClient` with 500 tasks made
43,000 single-row updates a second in one run of 2 s.

## Failures that are true at one instant

After a write's condition failed, an interactive transaction validated its reads in a second request. A row that was absent, present
and absent again passed, so "if the lock is absent, insert the owner" failed in no serial order. Versions for absent rows would need
tombstones. Instead the validation also fetches the failed row, and the client repeats the writes on it; if they succeed, it restarts. When
every read found a row, versions prove the same without a read lock on what may be a hot row. The first guess, that errors of the function had
the same fault, was wrong: they depend only on reads, and those all hold at the instant of the validation.

The same local replay finds the first failing operation. A home that waited for all votes would name the lowest index, but from different
instants, and would keep its intents longer. The read would land on the hottest rows exactly when they sell out, so only
transactions with labels pay for it.

## A replaced cluster

A client could simply adopt whatever cluster answers at its addresses, as a new process does. But between `init` and `restore` it would
report every row as absent, and its first write would make the restore fail. So it fails with `cluster_changed` until every partition
reports a recovery. It also refuses servers without a cluster: such a connection used to stay open across `init`, and reach the new cluster unnoticed.

Random simulations found that a busy client outlived no rolling replacement: it asked for addresses only when it needed a server, and
by then knew only dead ones. It first asked one primary for its route every 5 s. Seed 8035250 at `b5f7fa4` replaced two servers
and stopped the third within 3 s, so it then asked every 200 ms for a minute after a connection had failed. Doing so always failed four tests, one
of them of the suspicion of a slow server, since an answer shows that a server is alive. But a client has no connection to a mere backup that could fail.
`CheckRoute` replaces both intervals: it goes out every 200 ms with a request, and is answered only if the route has changed.

## A second pass over the cost

The profile of a pipelining client is flat: the largest item, the choice of a home, is 7% of the generator. A client that does not
pipeline spends its time on system calls and context switches. These figures are from a shared machine at a load average near 90.

| Change | Measure | Before | After |
|---|---|---|---|
| A blocking Python request runs in its caller's thread | System calls per request with TLS, by `strace -c` | 11.7 | 8.7 |
| | CPU per checkout, one thread, three alternating runs | 136, 155, 140 us | 87, 79, 62 us |
| | The same with 16 threads | 73, 86, 81 us | 91, 79, 81 us |
| No poll in a turn that only sends; no second read after a short TLS read | System calls per request | 8.7 | 7.0 |
| Single operations are only sampled for the choice of a home | Instructions per choice, by callgrind | 318 | 261 |
| Id windows of half a cache line (295f286, since removed) | Instructions per released id | 39 | 43 |

## Cache misses

In a generator thread at 300,000 transactions a second, the hottest instructions were first loads of a request's slot and of its body. A temporary build changed the
setting every 3,000 transactions within one run at 330,000 a second. Medians of the thread's CPU time per transaction, on a shared machine:

| Setting | ns | |
|---|---|---|
| None | 2,198 | |
| Prefetch the next free slot and its body | 2,073 | Kept |
| Prefetch the slots of all responses in a read | 2,081 | Kept |
| Restart the completion queues at their first element | 2,249 | |
| All three | 1,884 | |
| One clock read per batch of requests | 2,162 | |
