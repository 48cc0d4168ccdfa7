# A write that had timed out overwrote a later one

**Found by** a model tester of the clients. During an outage of 6 s, the `put` of a cart ended with `outcome_unknown`. The same client then
repeated it, as the manual advised, and put a second cart. 0.4 s after that was acknowledged, the first cart was back.

**Cause.** The kernel went on retransmitting the request on the closed connection, and the new connection overtook it. A request's timeout counts
from its arrival, so the server executed it.

**Fix.** The client remembers the rows of each write that ends with `outcome_unknown`. A later write of one of them first settles that id with a status
query (`executor/abandoned.rs`), so it does not matter where the copy is delayed. Two additions do not wait for each other: one unavailable home would
otherwise block a hot row. Client sockets also close with `SO_LINGER` 0, which protects the writes of other processes from the kernel's retransmissions.
A copy can still wait in a paused server, so the manual asks for a key where another process sends the next write.

Refusing ids below `confirmed_sequence` at the home was rejected: it misses a later write with another home or generation.

**Tests.** `machine` `abandoned_writes` and `closed_client_socket_resets_its_connection`, which failed before the fix.

**Cost.** One status query before the first write of such a row. While the earlier write's home is unavailable, that write fails with a retryable error.

**Defects of the first version**, which a model tester of the fix found. An `update` with a `ttl` counted as an addition, so a late one still shortened a
lifetime. The bound counted writes instead of rows, so 930 large HTTP writes with a timeout of 1 ms took a server to 1.5 GiB. Small and large writes now
have a budget of 32,768 rows each, at which new ones of that size wait, and queries start early and have their own timeout.

## Keys with a short retention

A model tester of this fix repeated the overwrite over HTTP, under a key with a retention of 5 s: the kernel retransmitted the first
request after the key had expired.

The first fix kept every key for at least 30 minutes, and its row for 30 more. A model tester showed that this was worse: the short retention that
the released manual recommends filled 128 MiB in 110 s, and a key that was reused after its retention was `committed` without effect. It was undone.

The gateway now bounds a request's delay by the time since the previous response on its connection, plus its own pause. If that exceeds the retention,
it inspects the key, and answers `outcome_unknown` if the key was used or the delay exceeds the minute for which that is known. A caller that still
waits resends. This costs one round trip for such a write, and a resend for a key that is reused on an idle connection. A delay in a proxy stays invisible: on a new connection, a delayed copy
and a deliberate reuse of an expired key are the same bytes.
Test: `expired_key_refuses_a_request_on_an_older_connection_and_can_be_reused`.

A model tester of that fix found three gaps. A failure left no tombstone, so it now stays for the minute (`failure_stays_recorded_for_a_request_that_is_delayed_beyond_its_retention`).
A key could expire while its write waited for a failover, so the timeout now ends with the retention. And a long idle time gave a final `expired` where a repetition settles the doubt.

## Pipelined requests

A model tester suspected that a pipelined write escapes the bound, and it did: the response to the request before it restarted the time. A response now counts only
once a read has found no input after it (`expired_key_refuses_a_pipelined_request`, which failed before). A caller that pipelines without a pause for a minute longer
than its keys' retention gets 504 and must reconnect. A pipelined request that the network delivers only after that response is the same input as a new one.

The check of this fix showed that 2 to 5% of immediate resends got 504 under a retention of one second, before it too: the stall detector's resolution is half of that.
A first fix accepted delays up to three quarters of the retention. A model tester then had a resend commit twice in a paused server, because the key was already old when it was sent.
A used key now runs for the rest of its row's lifetime while a quarter of the retention remains (`delayed_write_ends_before_its_key_expires`, and
`expired_key_refuses_a_resend_from_the_first_half_of_its_retention`).
The same tester then paused a quorum, and 6 of 12 resends with a timeout as long as the retention committed twice. The key is now inspected whenever delay and timeout
together exceed half of the retention. That costs one round trip, for retentions below about 10 s with the default timeout.

## Resends of the native clients

Reading that fix showed the same bug in `execute` and `transact`, and the simulator confirmed it: a resend that waited through an outage, or whose function was slow, committed twice.
`until_settled` was safe, because it ends after half of the retention.

The rule now exists once, in the client (`machine/expiry_guard.rs`), and the gateway only passes its bound on the delay. A recorded outcome is repeated from the inspection, so no write is sent
that a paused server could execute later. An interactive transaction inspects its key before its function runs, and again after each half of the retention. An unused key now counts as
proof for a minute after half of the retention, not after all of it.

A model tester then paused a gateway between the answer "unused" and the write, which committed twice. An answer now counts from the start of its inspection, and a slow one is repeated.

Limiting every timeout to half of the retention was rejected: a function of one second could never commit under a retention of one second.

Tests: `outcomes::short_retentions`, three of whose four failed before. Cost: that round trip, and none under the default retention. A write that has been sent waits for at most the retention.
A function that outlasts the retention gets `outcome_unknown` if it reuses a key that expired within the last minute, or makes no call for another minute.

A model tester showed that a short timeout is no protection, so `until_settled` had the bug too: a resend waited in three paused servers, or was retransmitted after 1.3 s
of packet loss, and committed again. Every request under a retention below 12 hours now inspects its key first, at the cost of one round trip
(`short_retention_sends_no_write_before_an_inspection`, which failed before). Neither held messages nor paused servers reproduced the second commit in the simulator.

An earlier reproduction then failed: a write that waited for a locked row ended with the retention, long before its timeout. It now inspects the key again and retries
(`write_waits_for_a_locked_row_beyond_its_retention`, which failed before). That test was then changed to end at the restart of an interactive transaction. A model that had not
written it confirmed that a restart is right, and that the test still failed without either half of the fix. It had stopped asserting the commit, which it does again.

Servers of c14ded4 cannot decode an inspection, and the client passed on their "malformed frame body". It now asks for the upgrade
(`inspection_that_an_earlier_release_cannot_decode_names_the_upgrade`).

## A first write arrived after its resend

**Found by** a model tester of the inspections. Under a retention of 1 s, TCP retransmitted a first write after another client's resend had committed and expired. 4 of 6 payments committed twice.

**Cause.** An inspection proves the key unused for one retention, but only the client enforced that, and it cannot recall a request.

**Fix.** The inspection reports the clock of the key's partition. The key's `insert` carries that time plus the retention as a condition, and fails with `timeout` from then on.
It is tested wherever the insert runs, so homes, participants, direct attempts, proxies, interactive commits and the gateway share one rule. A logged intent is not tested again: its lock keeps the key unused.

A new primary's clock can start at the logged value. With the current value in the report, a failover brought the second commit back. So the inspection
reports the logged clock, and first logs it if that lags by 50 ms.

The client's rules stay. They cover the time before the inspection, and end an attempt early enough for another inspection.

**Tests.** `first_write_that_arrives_after_the_key_of_its_resend_has_expired_does_not_commit` and `deadline_of_a_delayed_write_holds_after_a_failover_of_its_key` fail without the condition,
and `prepared_key_commits_after_its_deadline` if intents test it. On real processes, none of 12 payments committed twice.

**Cost.** About 15 bytes in each inspected write, and one more copy of it in the client. Inspections of unused keys log up to 20 small entries a second in a partition, and wait for their commit,
which is a sync under disk durability. Clients of c14ded4 send no deadline and keep the bug.

## Calls that waited in a paused client

**Found by** a model tester of the clients, who paused a gateway, or a Python worker, for longer than a retention of 2 s. The deadline above fixed the gateway, but the worker still
committed up to 29 of 200 payments twice.

**Cause.** A request's age counted from when the client's task took it from its queue. After the pause, a queued call therefore looked like the deliberate reuse of an expired key.
The stated age of a status query omitted the same time.

**Fix.** Both count from the call, in Rust and in Python. Such a write ends with `outcome_unknown`, without executing.

**Test.** `resend_that_is_queued_until_its_key_has_expired_does_not_commit_again` fails without the fix. On real processes, no call that had begun committed twice in 48 pauses.
`status_query_adds_its_queue_delay_to_the_stated_age` also fails without it.

The subtraction of the queue delay saturates at the origin of the client's clock, which never makes a call look younger. That origin is read in `Client::new`,
and Rust, the gateway and Python all read a call's start after they have the client, also after a `fork`.

**Cost.** Two readings of the clock per call.

**No fix** exists for the one task of a thread that is paused just before its call reads the clock. The client then has the same state and input as for a reuse of the key after
its retention, which must commit. With the default retention, that takes a pause of a day.
