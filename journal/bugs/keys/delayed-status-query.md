# A delayed status query said `aborted` for a commit

A model tester of the clients paused a server for 5 s while it held an HTTP status query for a committed key with a
retention of 3 s. The key expired meanwhile. `age_ms` is relative, so the query still looked young, and got `aborted`.

A server cannot measure the time that a request spends in proxies and the network. It now keeps the row of an expired
commit for another minute. Transactions treat the row as absent, but the new request `InspectKey` reports it, and the query
answers `expired`. A request that deletes the overdue row leaves a tombstone for the rest of that minute. The first fix had none, and a
model tester hid the commit with a delayed resend (`delayed_resend_does_not_hide_an_expired_commit_from_a_delayed_query`).

Adding a minute to `age_ms` would have been simpler, but then no key with a shorter retention could be `aborted`.
For a longer delay only the caller knows the true age, and the manual tells it to compare that with `retention_ms`.

Test: `query_that_is_delayed_past_the_retention_never_reports_a_commit_as_aborted`. The cost is 35 bytes per key for one more minute.

## Longer delays

A pause of 71 s outlasted that minute. Keeping expired keys for 30 minutes [filled the memory](../clients/late-write-overwrites-its-successor.md#keys-with-a-short-retention).
The gateway now bounds the delay by its connection's idle time and its own pause, and withholds `aborted` if a commit could have been forgotten within it.
That applies only above a total age of one minute, or pooled connections would get `expired` after every import.
A proxy that holds a query is invisible to a server, so the caller's comparison with `retention_ms` remains for that case.

Tests: `aborted_is_withheld_only_if_the_delay_could_hide_an_expired_commit` and `stall_is_reported_until_the_sockets_are_drained`.

## Idle connections

Model testers saw `aborted` become `expired` or 504 on a connection that was idle for 4 s or 62 s, because the gateway counted that time as a delay
(`polling_connection_expires_aborted_key`). The query now takes the bound on the delay itself:

- A doubt is always 504, never `expired`. It closes the connection, or a caller's pause before each repetition would renew the doubt.
- A [stored answer](aborted-for-an-unknown-period.md#an-answer-is-stored) is not tested against losses again. It is still tested against the retention, because the key may have been reused.
- A stated retention and the minute after it add up.

The first test above has these cases.
