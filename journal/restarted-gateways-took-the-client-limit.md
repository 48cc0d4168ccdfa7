# After a restart under HTTP traffic, the gateways' connections took the client limit

**Found by** a model tester of the clients. Twenty servers with `--max-clients 180` served 24 to 29 clients instead of 90.

**Cause.** [The number of a gateway's clients](gateway-reserve-refused-all-clients.md) starts at that for three servers, and falls as peers connect. A principal that wrote before then kept its own client for good.

**Fix.** A principal gets its writing client only once the gateway has a routing table, whose servers also bound the number. Its first write waits for that table within its timeout, as it must anyway. Until then its
status queries use its reading client. The assignment still never changes, so a write stays ordered after an earlier one with an unknown outcome.

**Cost.** Not measured. Each write over HTTP takes the pool's lock once more, for one lookup. A principal's first write after a start waits for the routing table of the gateway's first client,
and only then creates its own client, which must still connect. In a large cluster with a low client limit, more principals share one writing client than before.

**Rejected.** Moving a principal while its client is idle: under steady load it never is.

**Limit.** After a cluster has grown severalfold, the earlier writing clients still exceed their share until a restart.

**Test.** `writer_gets_its_client_only_once_the_size_of_the_cluster_is_known`.
