# Clients left a live cluster, or adopted an empty one

**Found by** model testers of placement, the clients and recovery. During a restart, clients moved to a restored staging cluster at one
retired address, and confirmed 96 sales of 48 items. A forked Python client, and any client after `recover`, used an empty replacement.

**Cause.** One foreign seed counted as a replacement if no link was connected at that instant. The client then forgot all addresses, and
accepted any cluster that had ever been restored or recovered. A forked client started without a cluster id.

**Fix.** The client first tries every known address. Its cluster is gone only if none of its servers answers, and one other cluster
holds most of their addresses or all seeds that are not retired. A restore records the backup's cluster in each partition, and the client
requires its own there. Until then it keeps what it knows, which a forked client inherits.

Requests now wait for that check instead of failing during it, so a client that runs only during its calls completes it too.

**Tests.** `cluster_change` in the cluster tests.

**Cost.** A client must be restarted for a replacement that takes fewer of its addresses, or that an earlier release has restored.

**Remains.** A cluster that is entirely down, while a restored copy answers at most of the addresses that the client knows, cannot be told
from a lost one.

## A new client with the seeds of two clusters

It used the first that answered: 15 of 60 confirmed orders went to staging. Before its first request it now asks up to 16 other seeds, unless that cluster lists them as its servers, and fails with `invalid_request` if
one belongs to another cluster.

**Tests.** `seeds_of_two_clusters_are_refused_in_any_order`, which failed before, and `failed_seeds_delay_the_first_request_briefly`.

**Cost.** One handshake with each unlisted seed. A silent one delays the first request by 25 ms if most seeds agree, and else
by 120 ms, each plus two response times.

**Without a [cluster name](cluster-names.md), no fix is possible** while all seeds of the intended cluster are silent. The client then sees what it sees when those addresses are retired and the other cluster is the
intended one, and a dead seed must not stop it.
