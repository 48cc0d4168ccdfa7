# Details of transactions

The policies, tuning constants and corner cases of version 0.2.0 that [Transactions](../../docs/transactions.md) and [Hot rows](../../docs/concurrency.md) leave out. [The manual](manual.md) says why they are here.

## Commit

The client sends a transaction to one of its partitions, the **home**: that of the hottest row it writes, or
of any written row if it has 12 operations or more and several hot rows. A smaller read-only transaction goes to its coldest row.
A transaction within one partition executes there and is answered once it is replicated. With several, the others log
intents and vote, and the home then executes and decides in one entry.

The transaction takes its position in the serial order when the home logs that entry. The home's own rows
are never locked. A participant that only reads is released at that instant.

An intent is resolved only on its home's word. If the home has lost two copies, the intent stays, and
`stampede status` lists its rows as in doubt. Only transactions that conflict with those rows wait; they end
with `unavailable` at their deadline.

## Locks

A scan locks its range up to the row that proves its cursor, so an insert further on does not wait. A transaction
with more than 8 ranges under one partition key locks all rows of that key. An add on a row above 128 KiB, or with more than 16 integer fields in play, takes a write lock.

## Reads

A transaction that cannot write takes no locks and logs nothing, so it holds no write back. It waits only for writes that were in progress when it began.

| Rows | How a `strict` read runs | Time between servers |
|---|---|---|
| In one partition, without a pending write | At once | One round trip |
| In several partitions, without pending writes | Each partition is visited twice, and must be unchanged | Three round trips |
| With pending writes | At the next **cut** | A few milliseconds, and the time of one commit |

A cut is a commit timestamp that all servers pass together. Each tells the others when it has done so, and shows no later commit until it has heard from them. That takes less time than
the commit's own replication, so checkouts rarely wait for it. Cuts are about 4 ms apart, and up to 268 ms with many servers on a slow network. They run only while some read meets busy rows, and
all reads of several partitions then use them. Equal reads that await the same cut are evaluated once.

A server that falls silent delays other servers' responses by half that period, or up to 24 ms while workers are saturated. That happens three times at most, and the cuts then go on without it. A `snapshot` read uses no cut, and delays nothing.

A read takes locks, and waits like a write, in these cases:

- It is `strict`, and no cut was certified within the *read timeout*: 50 ms, or in a slow cluster up to 200 ms or eight cuts. Among [more than eight servers](late-reads.md), that timeout spans 32 cuts.
- Four of its passes have failed, and the read timeout has ended.
- It is `strict`, and a partition has not answered during that timeout and for a second. [Any other read then fails](../bugs/release-0.3.0/reads-locked-healthy-rows.md).
- It is `strict` and has found no answer within that timeout, among up to eight servers, while its worker is overloaded or has contended participants.
- It has a `version` condition and is no `snapshot` read, as the commit of an interactive transaction, or its transaction holds a reservation.
- Its operations exceed 8 KiB, or its rows in one partition exceed 16 KiB or that partition's share of 64 KiB (at least 2 KiB).
- A scan meets an expired row that is not deleted yet.
- It is `strict` and meets busy rows in a cluster of more than 128 servers, which runs no cuts.
- It is `strict` and meets busy rows of only one partition in a cluster of more than eight servers, while no cuts run.

The primaries serve a `stale` read of several partitions, of more than 16 KiB, with a `version` condition or a label, or of rows that the follower cannot reconstruct.

- A client is one `Client` object. Over HTTP it is the server that takes the requests, and on the command line one command.
- If a server's clock is over 5 s ahead of another that it cannot reach, a client of both fails a write or snapshot with `unavailable`. Its next requests run, but may sort before its earlier ones.

## Reading a hot counter

A read of one row needs no cut if all pending adds to that row are equal, as with one unit per checkout. It waits for the adds that
were pending when it arrived, and then reads the row. That is strictly serializable: adds take effect one at a time, so at some instant of the wait as
many had taken effect as the row now shows, and equal adds are interchangeable.

## Waiting

Conflicting transactions wait on the server, oldest first, and keep their age across retries. A waiter holds
back younger transactions that would lock its rows, so neither a reader among adders nor a transaction of
hundreds of rows starves. Within each period, writers go before readers, so that the adds share the row and then
the reads do. The period is 4 ms.

When an older transaction waits for a younger one that is itself waiting, the younger one gives up the contested
intent and queues for it again. It keeps its other intents, and its positions in the queues of its home. That ends every deadlock, and the client sees nothing of it.

Age comes from the client's wall clock and affects only this order. A worker estimates the clock of each connection from
its last 10 to 20 s of requests, and corrects one that is more than 100 ms ahead of or behind the median.

## Interactive transactions

The first attempt reads without locks, and its commit checks the version of everything that it read. If a
check fails, the client **reserves** those rows, in the same queue, and runs the closure again. A transaction whose first
read includes a row that its client has recently reserved and written reserves at once, and usually needs one attempt. For that,
read all contended rows in one call. For a second after a server has reported an overload, first attempts are always optimistic. A reservation
keeps other writers out but not readers, and fails the version checks of younger ones at once. It lasts 200 ms, and once one expires its
client must repeat its queued requests, so a frozen client delays others at most that long. A reservation ends after 5 to 10 ms if an older transaction is ready to write the
row, and after 30 ms if an older one wants to reserve it. Validation still decides.

The later requests of a reservation's holder precede everyone who waits for that reservation, and its reads also precede transactions that are up to 200 ms older. So those give up their intents at once.
Any other deadlock ends with the reservation, after the 5 to 30 ms above. Only if a client's clock is over 100 ms off can two workers disagree on an order, and one then lasts the full 200 ms.

A reservation covers at most 32 MiB of rows in one partition. A transaction that read more reserves the rows whose checks have failed,
then those that changed between its attempts, those that it writes, and the smallest. Once over 32 MiB of them have changed twice, it fails at once with `conflict`.

Rows of several partition keys are first **scheduled**. The partition that the conflicting table's name hashes to
grants a transaction all of its rows at once, so nobody holds one row while queueing for another. A free row goes
to its oldest waiter whose other rows are free too, except that the oldest waiter of all keeps its rows as they
become free. The client returns the grant when it sends its commit. A grant locks nothing, and a scheduler that
does not answer delays a retry by 200 ms, or by about half of its remaining timeout if it has already queued there for 100 ms.
Rows of one partition skip a scheduler that is known to be unreachable. A client that cannot reach one of the partitions waits for it before it schedules or reserves any row.
It then waits as long again for a silent scheduler.

A row that is read and then written serves one transaction at a time, for two replication rounds and a round
trip to the client each. When that is too few, use a guarded add. While a worker sees rounds that take more
than 10 ms, it extends its reservations, their grace periods and its scheduler's grants by four times the excess, up to
2 s.

A `get` or `scan` sees the earlier writes of its transaction. The version that it reports for such a row is
the committed one.

- The check of each row or range that was read counts toward the limits on operations and their size. That of a range
  holds the sort key of each of its rows.

## Errors

A write or a check can have a `label`, such as `"sold_out"`, which its error repeats. Partitions test their
conditions in parallel, so an error normally names any one of the failing operations. In a transaction with
labels it names the first: the answer also waits for the partitions of the earlier operations that can fail. So put the likeliest failure first where the order is free.
An interactive transaction reads those rows once more instead, and the status of its id has the operation that the server named.

With `"return_on_failure": true`, the `condition_failed` of an operation has the committed `row`, which is null if it is absent. That gives "only 2 left", and
tells a misspelt key from a sold-out one. The row lacks the earlier writes of the failed transaction. A `first_of` also returns `rows`, one for each sort key.
Rows above 64 KiB in all turn the error into a `limit_exceeded`. A key stores the rows with its error.

While additions are pending on the row, the client takes one more read for it, and runs the transaction again if the condition holds by then.

## Row expiry

`ttl_ms` on a `put`, `insert` or `update` sets the row's lifetime. Without it, a `put` clears the lifetime
and an `update` keeps it. No transaction sees a row more than 1 ms after its time, and the primary deletes it within about
100 ms. If many rows expire together, a worker deletes about 8,000 of them, or 8 MiB, every 20 ms. A scan skips runs of 16 or more. The first one takes about 150 ms to find a million.
A row that a prepared transaction has locked lives until that transaction ends. A lifetime starts when the
write is applied, which can be one round trip before the commit. Waiting for locks uses none of it.

Lifetimes run on a replicated clock that follows the primary's `CLOCK_MONOTONIC_RAW`. Stepping or slewing a wall clock expires
nothing. A row never expires early. A failover adds a few milliseconds to its lifetime, and a crash of all its copies
adds the outage and up to 50 ms. For that, a server with expiring rows syncs its log every 30 ms even when idle.

This assumes that the hardware clocks of two servers differ in rate by at most 0.1%. No time daemon corrects them, so a lifetime is as exact as
the primary's: 50 ppm are 4 s a day. A follower that exceeds the bound shortens lifetimes when it takes over, by what it gains over about
10 s, or since the partition last had an expiring row.

A row with `on_expire` exists until its updates apply, so no scan skips it. While guards block those updates, the sweep precedes all other waiters of their rows.
[`stock_holds`](../../crates/stampede-client/examples/stock_holds/holds.rs) shows such holds in Rust.

| Event | Effect on the row's `on_expire` |
|---|---|
| `delete`, or a `put` without it | Cancels it |
| `update` without it, even with a new `ttl_ms` | Keeps it |
| `put` or `update` with it | Replaces it. An empty list cancels it |
| A failover, a move, a backup and a restore | Keep it |
| `export` and `scan-table` | Print it. They list an overdue row, with a `ttl_ms` of 1, until its updates have applied |
| `import` | Keeps such rows in memory, and replaces them last, also with `--merge`. Each returns its units once, even in a repeated import, if its stock row is in the same input. From a pipe, they need room for the input in `TMPDIR`, and an invalid line leaves them all unwritten |

## Outcomes

The home records the outcome of every transaction that could write, in the entry that holds its writes. A
resend gets the recorded answer, and a status query for an id without an outcome records "aborted" first.
Outcomes are kept for at least an hour from when they are recorded, after which the status is `expired`. They take one small record for each client, minute and home
partition: a few bits per transaction from a busy client, and up to a record per write from many quiet ones.

An id holds the *client generation*, a counter that advances once a minute. A cluster starts at a random generation, and
`restore` and `recover --accept-data-loss` skip a random number of them, worth two to eight years. So a partition
recognizes an id from before such a command, or from another cluster. Without a recorded outcome that id is `expired`,
never aborted, and it cannot commit. An id that is issued while the command runs, or up to ten seconds later, may be `expired` too.
`recover --trust-disks` keeps every outcome.

The status of an aborted id has the `code` and `operation_index` of its error. It also has the message, unless the client has received that
and sent another write before the first query. A keyed request has no id if it repeats what its key records, or ends with `outcome_unknown` because its key could not
be read: the status of that id would be `aborted`, whatever has committed under the key.

| The key's earlier request | A resend |
|---|---|
| committed | is `committed`, and changes nothing (`is_replay` in the native clients). It has results only if the first request had `retain_results` |
| failed a condition, or was cancelled | fails with the same error, even if it would succeed now |
| failed with a retryable error | runs normally |
| committed other operations | fails with `already_committed` |
| had other operations, and failed for good | is an `invalid_request`: use a new key |
| is unknown, and the key has expired | fails with `key_expired` |

## Keys that were not generated

| | Ends with a UUID of version 7 | Undated, such as `checkout-31` |
|---|---|---|
| Commits at most once | Always | Within its retention, unless a restore or a lossy recovery has lost it |
| Is refused as expired | After 24 hours, or if it is older than a restore, a lossy recovery or an `import` | Never |
| Is reported as `aborted` | Unless it has expired, or is older than `init` and has not failed in this cluster | Only if the query states an `age_ms` within the period that the answer names: at most 24 hours, and the time since each of those events |
| After `aborted` | Never commits | A key that a query cancelled stays closed forever, in about 35 bytes per copy. One that failed stays closed for at least 12 hours after each query, or half of a longer retention that the query states |
| Clocks | The UUID may be 0.5 s ahead of the servers. Up to a minute ahead, its request is retried until then; beyond that it is invalid. A restore, recovery or import relies on the median of the servers' clocks. After the restore of a backup from before 0.2.0, new UUIDs are expired for up to a minute | `age_ms` must include any delay of an HTTP query |

A query that omits the scope is answered only if a request without one has committed or failed under that name. Otherwise it fails with `invalid_request` and closes nothing.
The key in a native client's error already states its scope.

A committed key occupies about 35 bytes per copy, for the servers' `--key-retention-ms` (24 hours) and up to 3% longer. That setting replaces the 24 hours above, but a generated key lasts at least an hour.

A request's own retention, `key_retention_ms` or the client setting `key_retention`, keeps a key longer if it exceeds 24 hours. A shorter one, of at least a second,
only lets an undated key run again as a new transaction, a minute later if it had failed. Start each resend in the first half of that retention; a request's timeout is limited to the other half.

## Overload

| Load | Refusals start |
|---|---|
| Up to the capacity, or for less than about 300 ms | When a request has waited for two thirds of its timeout |
| Above the capacity | After two thirds of the timeout, or sooner the higher the load is |
| Twice the capacity or more | Within about half a second, or after a few commits' time if those are slower |

The load is that of one queue. A client's own queue can hold a part of the excess, which delays the refusals of both. While those continue, requests wait for about 100 ms in each. Set a shorter timeout to be refused sooner.

[Load control](../../docs/load-control.md) has a worker's limits.
Further requests wait in a queue per connection, and the queues take turns. Requests to a partition that dominates the load queue apart from the rest. So a quiet connection, or a cold partition,
keeps its latency while a busy one is throttled. Pings, messages between servers and the commit of a transaction with a reservation never queue.

Transactions that need a contended partition wait at their home, without locks, while the contention window is full. So goodput stays level.
They are refused by the same rule. Their age counts from their arrival, and their period grows with their wait.

Results and examined rows of 16 KiB or more are paced: a worker handles 4 MiB of them for one connection in 4 ms, and starts none of
a connection's transactions while more than 4 MiB wait for its socket, or for the worker that owns the socket. So a client may pipeline any number of
large reads. The results of a multi-partition transaction count only when it ends, and a connection with more than
256 MiB of unsent output is closed.

Once such executions have examined 8 MiB in one turn of a worker, further ones wait for as long as that turn took, while smaller ones go on. So a
transaction that is large in many partitions takes longer, but causes no election.
