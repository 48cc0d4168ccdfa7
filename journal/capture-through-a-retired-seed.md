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
