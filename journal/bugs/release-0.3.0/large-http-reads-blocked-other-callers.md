# Large HTTP reads blocked other callers

**Found by** a model tester of access control (`large_http_reads_block_other_callers`). Beside 800 reads of 8 MB, 6 of another principal's 24 small inserts failed after 5 s.

**Cause.** All callers of a gateway thread shared one client. A server paces large results for each connection, so the inserts waited behind the reads.

**Fix.** A thread has up to 16 clients, which it creates at their first use: one for the reads of each principal, and one for its writes. In the same script no insert failed, and the slowest took 0.38 s.
A principal keeps its client for writes, because that client settles an unknown write before the next one of its rows.

| Option | Why not |
|---|---|
| Limit the requests in flight for each principal | The size of a result is unknown until it arrives, and requests to an unavailable partition would fill the limit |
| One more client for all reads | Small reads of other principals would still wait |
| A client for each principal, without a bound | Each connects to every server, from every thread of every server |

**Cost.** Up to 16 times the gateway's connections, as far as [descriptors are spare](gateway-reserve-refused-all-clients.md). Below 8,192 descriptors for each worker there are fewer clients, and below 1,024 only one.
An unknown write no longer holds back the writes of other principals. The effect on throughput was not measured.

**Remains.** Callers with one principal, which includes all in a cluster without credentials, still wait behind each other's large reads with their own reads.

**Tests.** `reads_and_writes_of_each_principal_keep_their_own_client`, and the script. A cluster test that counted the reads which a small request passed was dropped, because it also passed without the fix.
