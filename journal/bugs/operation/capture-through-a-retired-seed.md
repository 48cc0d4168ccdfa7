# A cluster captured the empty servers of another one

**Found by** a model tester of placement. Production kept dialing a retired seed. The empty server of a new cluster at that address
joined production, and passed it on to its own seeds. Emptying those servers then cost 33 of 64 partitions two copies.

**Cause.** An empty server took the cluster of its first peer, inbound or outbound.

**Fix.** It joins only through its own seeds, after all have answered or failed, and exits if they belong to different clusters.
It accepts an inbound peer's cluster only if it has no seeds and is dialed by its id. The handshake of a peer waits up to a second,
because `init` reaches the servers at different times.

**Tests.** `empty_server_does_not_join_a_cluster_that_dials_it`, `seed_of_another_cluster_stops_an_empty_server_but_not_a_member`.

**Cost.** An empty server waits up to 5 s for a silent seed, and does not join while all of its seeds are down.

**Rejected.** Requiring a majority of all seeds. It would cover an empty server whose only running seed is foreign, but a cluster
could not grow from three to nine servers with all nine as seeds.

## The only running seed is foreign

While production was down, its new server joined staging through one retired address. Staging lists none of the silent seeds among its servers, and that tells
the cases apart. An empty server now waits while the silent seeds that the answering cluster does not know outnumber the seeds that belong to it. Three of those
always suffice, so a cluster can still grow.

**Test.** `empty_server_joins_only_a_cluster_that_knows_its_silent_seeds`, which failed before.

**Cost.** A server with one current seed and two retired ones waits, and its log names them.

**No fix is possible** for one silent seed and one that answers: that is also a cluster that has replaced a machine, and nothing else in the server's settings names a cluster.
