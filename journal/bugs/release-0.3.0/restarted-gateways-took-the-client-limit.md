# After a restart under HTTP traffic, the gateways' connections took the client limit

**Found by** a model tester of the clients. Twenty servers with `--max-clients 180` served 24 to 29 clients instead of 90.

**Cause.** [The number of a gateway's clients](gateway-reserve-refused-all-clients.md) starts at that for three servers, and falls as peers connect. A principal that wrote before then kept its own client for good.

**Fix.** A principal gets its writing client only once the gateway has a routing table, whose servers also bound the number. Its first write waits for that table within its timeout, as it must anyway. Until then its
status queries use its reading client. The assignment still never changes, so a write stays ordered after an earlier one with an unknown outcome.

**Cost.** Not measured. Each write over HTTP takes the pool's lock once more, for one lookup. A principal's first write after a start waits for the routing table of the gateway's first client,
and only then creates its own client, which must still connect. In a large cluster with a low client limit, more principals share one writing client than before.

**Rejected.** Moving a principal while its client is idle: under steady load it never is.

**Limit.** After a cluster has grown severalfold, the earlier writing clients still exceed their share until a restart
(`idle_writing_clients_return_to_their_share_after_the_cluster_has_grown`, an expected failure). Dropping one would let a later write pass an unknown one, unless its client has no write left to settle.

**Tests.** `writer_gets_its_client_only_once_the_size_of_the_cluster_is_known`. On real processes, `read_does_not_use_the_cluster_client_of_an_earlier_write` fails if a write skips the assignment.
