# A client without a name used another cluster

**Found by** a model tester of the admitted limits.

**Symptom.** Acknowledged orders were in a staging cluster, if the connection string had no `NAME@`:

- A running client moved to a restored copy with another name, which had taken over the retired addresses of its healthy cluster.
- A new client started while its three servers were down, used the fourth of its addresses, and stayed there.

**Cause.** The check of a replacement compared names only if the string had one, although the id of the client's cluster contains it. The check of the seeds accepted one of four.

**Fix.** A client keeps the name of its first cluster. Without a name, a new client needs more than half of its addresses to answer for one cluster, or to be in its routing table.

**Test.** `named_client_refuses_a_restored_copy_with_another_name_at_all_of_its_addresses`, which now also has an unnamed client, and
`unnamed_client_does_not_use_a_cluster_at_a_minority_of_its_seeds` and `unnamed_client_does_not_use_a_cluster_at_half_of_its_seeds`.

**An attempt that failed.** Half was enough at first, because one dead server of two is an ordinary failure. A model tester then sent an order to staging through one of two addresses.
A dead server does count if the routing table lists its address, so that failure stops only a client that calls its servers by other names.

**Cost.** A list of which half is retired, or is down and not advertised in that form, needs the name. A replacement needs the old name for all running clients, as the manual already said.

**Remains.** A cluster that answers at most of the addresses, or at the only one, is all that a client without a name can ask for.
