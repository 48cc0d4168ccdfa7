# A backup mixed two clusters

**Found by** a model tester of the operator's tools. Once a server of another cluster had the address of a dead one, `backup` and `export` exited with 0 and
130 of 1,000 rows, or with 543 foreign rows.

**Cause.** The capture opens its own connections, and checked no cluster id on them. It took the id and the partition count from whichever listed address
answered first, and streamed from any server at the address of a copy. Only the marker could have stopped it, and every cluster counts its markers from 1.

**Fix.** The id and the count come from the client, which is bound to one cluster. Each connection for streams must name that cluster in its handshake, or counts as a
failed copy. The backup also fails if the client has followed its cluster to a restored copy meanwhile. `recover` compares the clusters of the servers that it
inspects, and the other commands use only the client.

**Test.** `backup_takes_nothing_from_another_cluster_at_the_address_of_a_dead_server`. **Cost:** none.
