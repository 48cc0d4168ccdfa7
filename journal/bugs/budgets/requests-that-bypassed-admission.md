# Requests that bypassed admission or access control

**Found by** model testers of limits and of the clients. 140 KB of pipelined status requests with the read-only token took a server past
3,500 MiB and caused 2,500 elections. That token could also read the outcomes of keys, and an HTTP write whose body arrived after the
revocation of its token committed.

| Request | Cause | Fix |
|---|---|---|
| Status, routing, tokens, table images | All requests of one read were answered in one turn | A time budget and a fair queue per kind (`admission/metadata.rs`) |
| Table pages, feeds, markers, key horizons | They counted as in flight, but never queued | They take their turn like status queries |
| A read that names a reservation | It never queued, although a reader cannot reserve | It queues |
| Any large request that is no transaction | 8 MiB of empty table names decode to 24 times that size | 32 KiB without the admin token |
| A read or image of `$keys` | The level depended only on the kind of request | It needs the read-write token |
| HTTP with a body | The token was checked only before the body | It is checked again after it |
| A client's `Prepare` that another replica relays | It arrived like a home's, so neither a backlog nor the limit of 8,192 intents stopped it | Both apply to every `Prepare` of a direct attempt |
| `Schedule` | Its rows had a limit only per partition, and each request of a few bytes could have 32,768 rows tested | A worker's schedulers share a limit of rows, and one of tests per turn |

A client's `Prepare` and a `Schedule` still do not queue: the home repeats a dropped `Prepare` after its own admission, and a `Schedule` needs no round.

**Tests.** The scenarios `metadata_requests` and `direct_attempts::floods`, `reader_gets_no_key_outcome_and_no_large_allocation` and
`http_body_that_arrives_after_the_revocation_of_its_token_is_refused`. The original flood now peaks at 98 MiB, without an election.

**Cost.** With 4,096 partitions a worker answers about 160 status and 1,600 routing requests a second.

**Not changed.** The specification said that a frame which does not decode closes its connection. The server refuses only that request,
as its tests require, which lets a client send a newer kind of request to an older server. The specification was corrected.
