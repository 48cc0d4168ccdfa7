# Details of the clients and commands

The policies, tuning constants and corner cases of version 0.2.0 that [Clients](../../docs/clients.md), [Getting data out](../../docs/data-out.md) and [Importing data](../../docs/guides/importing.md) leave out. [The manual](manual.md) says why they are here.

## Retries

Within the timeout (5 s by default) the client follows redirects, resends a request whose answer was
lost, and repeats retryable aborts after a random, growing delay. A resend carries the same id, so
it takes effect at most once. A retry keeps the priority of the first attempt, so it wins against
newer transactions.

`overloaded` and `out_of_memory` are retried from a budget: one retry per 20 successful requests,
plus 100 a second, with a burst of 200. Beyond it they reach the caller at once.

No attempt starts in the last eighth of the timeout (at most 250 ms), which is kept for learning the
outcome. A write carries the end of its timeout as an absolute deadline, and is refused if a proxy or a paused server delays it beyond that.
Native clients state it on the server's monotonic clock, so their own clock may be wrong.

## Outages and changes

A request ends within its timeout, possibly with a retryable error or an unknown outcome. A request that runs
*until settled* is resent after both, under one idempotency key (a generated one by default) and with a delay of up to 2 s,
until it has committed or failed for good. It gives up after its own `timeout`, or half of the key's retention.

Once one of its requests may have committed, the call ends with the key's outcome or with `outcome_unknown`, whatever error
a later request or its function has. That error has the `idempotency_key`, for a status query or a resend. It has a
`transaction_id` only if no other request of the call can have committed. After a transient error of its function, `transact` queries those
requests, and resends until it knows their outcomes. If none has committed, it reports that error. A request that times out gives the next one twice its time.

A write that ended with `outcome_unknown` cannot overwrite a later write of the same client. Before the client writes one of its rows
again, it settles it with a status query, unless both only add. If that query fails, the later write fails with a retryable error.

| Event | A running client |
|---|---|
| Servers are added or replaced | Learns their addresses from the others. If it was idle while all were replaced, one of its initial addresses must still lead to the cluster, so use host names |
| A server gets a new IP address | Looks its host name up for each connection. If a DNS cache is outdated, it uses the address at which another server has seen it. While lookups are slow, it uses the last answer |
| Its token is revoked, or the authority replaced | Fails with `unauthenticated`. It reads its token file and CA file again, and continues once they are valid |
| An address leads to a cluster with another name | Ignores it. If all do, it fails with `cluster_changed`, also if that cluster holds a backup of its own |
| It is new, and its addresses belong to two clusters that no name tells apart | Fails with `invalid_request`. A silent address that the answering cluster does not list delays the first request by 25 to 120 ms, plus two response times, and then counts as retired |
| Its addresses lead to a new cluster, with the same name if it has one | Fails with `cluster_changed`, and continues once a backup of its own cluster has been restored into every partition. Commits after that backup are lost |
| Only some of them do | Stays with its own cluster. That counts as replaced only if none of its servers answers, and the new one has most of their addresses, or all given addresses that the own one has not retired. One server's address never suffices |

## Layers and settings

| Type | Use it for |
|---|---|
| `Client` | Applications |
| `Call` | A binding for another language: one call with its resends and attempts |
| `PollClient` | An event loop of your own: one thread, no runtime, no allocation per write |
| `machine::ClientMachine` | Their routing and retries without I/O, as the simulator runs it |
| `Connection` | Raw requests to one server |

| `ClientOptions::settings` | Default | |
|---|---|---|
| `timeout` | 5 s | Of one request, retries included |
| `ping_interval` | 40 ms | The silence after which a server that owes a response is pinged. For a server that has just been slow, twice its response time, up to 500 ms |
| `ping_timeout` | 80 ms | Without an answer, the client asks other replicas for the primary. Keep it above the round-trip time |
| `connection_timeout` | 2 s | Without an answer, the client reconnects and resends |
| `max_pending_requests` | 262,144 | More fail at once with `overloaded` |
| `key_retention` | 24 h | For undated keys. `IdempotencyKey::with_retention` overrides it |
| `uses_direct_attempts` | true | Sends a transaction to all of its partitions at once, which saves a hop |
| `min_direct_response_time` | 2 ms | A client with few requests in flight does that only if its fastest response took this long |

An idle client sends nothing. If a ping has no answer for 250 ms while other servers still follow that server
as a primary, the client connects to it through one of them, until the direct connection answers again.
A busy client checks one route every 200 ms, in the packet of a request, and so learns of replaced servers and new addresses.
On Linux, a ping does not time out while an upload ahead of it advances. Each address of a host name is tried for `connection_timeout`.

## Under load

- **Batching.** Above 1,000 writes a second, a client holds requests for a part of their queueing delay, at most 15 ms.
- **An overloaded network.** While pings take over 80 ms, a client with 32 or more transactions in flight limits them, for each late server. The others wait in the
  client, and fail with `overloaded` by the servers' rule. The limit ends once no transaction waits for it, or after a few seconds if the path is merely long.
- **Connections** open when they are first needed, at most 64 at once, and close after ten idle minutes.

| Cost | |
|---|---|
| Server CPU | One socket read and one write per request, which is more than the transaction itself takes |
| Server memory | One outcome record for each partition that the client writes to in a minute, kept for about an hour |
| Connections | One to each server that it uses |
| Startup | The routing table, and about 1 MB in the client with 4,096 partitions |

## The proxy

| Subject | Behavior |
|---|---|
| Permissions | The proxy has no token. It keeps one connection for each server and client token, so each client has its own access, until that is revoked |
| The socket | A client needs write permission for it, and sends its token to whoever listens there. Put it in a directory that only the proxy's user can write to |
| TLS | The proxy verifies the servers against `--ca-file`, which it reads for each new connection. Without that flag it refuses clients that have a CA file |
| A killed proxy | Its clients lose their connections, and resend through the next proxy at that path. No transaction executes twice. Until then requests wait, up to their timeout, so restart it automatically |
| A slow client | Each client has its own window of 256 KiB per server and direction, so one that stops reading delays no other |
| Capacity | A proxy has one thread, and carries about 100,000 requests a second. Above half of that, divide the clients among several sockets |
| Connection limits | A proxy's connection counts as one client. A worker takes up to 65,536 connections, those through proxies included |

## Feeds

Timestamp order is a valid serial order with any clocks. If one transaction was acknowledged before another began, and both change one row, the feed has them in that order, provided that it existed when the second began.
To ensure it, a commit that adds to a feed's row on another server is acknowledged only once that server has answered one more message. This overlaps the commit's replication.
If that server fails just then, the acknowledgement waits for the failover. If the row's partition stays unavailable, the call ends as `outcome_unknown`, and status queries wait for that partition too.

Reading with the cursor of a page acknowledges that page. A consumer that stops before then gets the page again. A change is a repeat
if its `position` is not above the last one that you processed for its `partition`. A cursor belongs to one feed. Another one answers
`invalid_request`, even if it was created under the same name.

A page holds up to 8 MiB of changes, 2 MiB over HTTP, and less on a slow link. An empty page means that every commit that was acknowledged before the
call has been delivered. While a partition is unavailable, reads return the changes of the others, and fail with a retryable error if there
are none for 20 s.

If the output file of `feed read` ends with an incomplete line, the command starts a new one, and delivers that change again.
An interrupted `feed create` or `feed delete` can be repeated. Until then, a read of a partition without the feed fails.

A consumer that keeps up needs no pause of its own. Its reads are paced to poll each partition twice a second with 4,096 partitions,
and up to ten times a second with fewer. An empty page can take twice that interval.

Unacknowledged changes occupy memory. Each partition keeps its share of `--max-bytes` (1 GiB), and may exceed that by
up to 64 MiB for a minute. The minute restarts once the consumer has acknowledged as much as the backlog held at its start.
Beyond that, a new change makes the partition drop the oldest ones. An excess that does not grow is kept, unless
the partition's primary reaches its memory or disk limit, or all partitions together exceed `--max-bytes`. It is then dropped once no page of
that partition has been acknowledged for a minute.

After a drop, the next page has a `lost_count` above 0. `feed read` fails, or with `--accept-lost-changes` reports each loss on standard
error. To catch up, resume the feed first, and start a scan of its tables after the last reported loss. `feed list` and the metrics show each backlog.
A backlog counts only the feed's own tables. Feeds with a common table store its changes once.

A server at its memory or disk limit accepts only deletions in the tables of a feed. Up to 16 consecutive deletions of one transaction, table and partition
share a record, so five or more free memory. A single queued deletion is larger than a row of under 64 bytes,
and a row with an unread change stays in memory. Deletions that thus free less than they take get `out_of_memory` once the backlog
exceeds the partition's share of 64 MiB. Reading or deleting the feed ends that refusal.

Each restored change keeps its `position` and `transaction_id`, and later ones get higher positions. It also keeps its `row`. An addition from the instant of the cut
can get another `version`. A change in flight in a backup of a release before 0.2.0 gets a new position.

## Table scans and archives

A scan returns each row that exists throughout it exactly once, also across failovers and migrations, in no particular order. Every row is
committed, and includes the commits that were acknowledged before the scan began. Rows are read at different times, so one
transaction may show in some of them only. A row that a write has locked at its expiry time may yet be renewed, so a scan or an export has it,
with a `ttl_ms` of 1. A scan waits for undecided transactions from before its start that write its table. It delays no write, and ends although inserts
under one partition key outpace it.

Conditions are tested on the servers. The primaries skip most rows of other tables without loading them, and
load at most 2,048 rows for each request. A cursor stays valid until its partition is restored or has moved 32 times.

| Flag | Effect |
|---|---|
| `--unchanged-for SECONDS` | Selects the rows that nothing has written for this long. Rows store no time, so the command first waits that long |
| `--interval SECONDS` | Keeps running, also through outages, and starts a pass at this interval. A pass skips unavailable partitions, with a warning and a `skipped_partition_count` in `--json` |

## Import

Two lines with one key apply in order: the later replaces the row if the import replaces rows, and otherwise the fields that both have. A warning names the
first such pair, the row count includes them once, and `--json` adds a `replaced_count`. The command streams the
file and writes to all partitions in parallel. It is not one transaction; repeat it after a failure.

`TMPDIR` needs room for a copy of CSV from a pipe, and for 24 bytes per row beyond 4 million rows.

- The header is the first record that names the key column, in any case. Titles above it, empty records, and
  repetitions of the header and its titles are skipped. So is a byte order mark before a record, as in concatenated files.
- A record labelled `Total`, `Subtotal` or `Sum` is an error if its numbers are the sums of their columns, over the file or since the last subtotal, or if only footers follow it before the end or a repeated
  header. A footer has one cell, or text or nothing where the rows have numbers. Any other such record is a row, and a warning names it.
  So is a record with any other label whose numbers are all such sums of at least two rows.
- A record that could be a second header with other columns is an error. If it is a row, quote the cell that
  holds the key column's name, and leave that name unquoted in the header.
- The delimiter is a comma, semicolon, tab or `|`, whichever the header uses, or `--delimiter`.
- Text in quotes is kept exactly, with its white space and line breaks. White space outside the quotes, or around
  an unquoted cell, is removed. An empty cell sets no field.
- Each column has one type, the narrowest that keeps every cell of the file. The types are printed.
- `--type NAME=TYPE` sets `string`, `integer`, `float`, `boolean` or `json`. A cell of another type is then
  an error, so give the type of each column that must be numeric. `boolean` also accepts `t`/`f`, `yes`/`no`, `y`/`n` and `1`/`0`.
- Warnings name skipped titles and headers, trimmed text, rounded numbers, `12.0` as an integer, and the cell that turns a column
  of numbers or booleans into strings: `warning: line 4: "XL" makes column "size" a string`.

Numbers with digit groups or a decimal comma need `--decimal-separator point` (1,234.5) or `comma`
(1.234,5). So does `1.234` in a file with semicolons, and with tabs unless its column has a type or a float like `2.5`. An amount like `$4.25` or `5%` in a column of
numbers is an error, unless the column is given the type `string`.
