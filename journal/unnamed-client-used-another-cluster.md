# A client without a name used another cluster

**Found by** a model tester of the admitted limits.

**Symptom.** Acknowledged orders were in a staging cluster, if the connection string had no `NAME@`:

- A running client moved to a restored copy with another name, which had taken over the retired addresses of its healthy cluster.
- A new client started while its three servers were down, used the fourth of its addresses, and stayed there.

**Cause.** The check of a replacement compared names only if the string had one, although the id of the client's cluster contains it. The check of the seeds accepted one of four.

**Fix.** A client keeps the name of its first cluster. Without a name, a new client needs at least half of its addresses to answer for one cluster, or to be in its routing table.

**Test.** `named_client_refuses_a_restored_copy_with_another_name_at_all_of_its_addresses`, which now also has an unnamed client, and
`unnamed_client_does_not_use_a_cluster_at_a_minority_of_its_seeds`.

**Cost.** A list of mostly retired addresses needs the name. A replacement needs the old name for all running clients, as the manual already said.

**Remains.** Half is enough, because one dead server of two listed ones is an ordinary failure. So is a single address, which no client can check without a name.
