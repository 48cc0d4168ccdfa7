# The gateway's reserve refused all clients

**Found by** a model tester of the clients. With a limit of 4,096 open files, a cluster of 165 servers refused every client, although a server had 208 open descriptors. Version 0.2.0 serves up to 599.

**Cause.** [The gateway's additional clients](large-http-reads-blocked-other-callers.md) were counted from the limit alone, and their connections to every server were reserved whether or not they existed.

**Fix.** The client limit is again that of 0.2.0. The number of a gateway thread's clients follows the number of known servers: those beyond the first may use only descriptors that no budget claims, and
a quarter of the client limit, against which their incoming connections count. When the cluster grows, the thread's next request drops the reading clients that no longer fit.
The first version dropped writing ones too. A model reviewer saw that a principal's later writes were then not held back behind an unknown one, so each principal now keeps its writing client.

**Cost.** In a large cluster, or with a low `--max-clients`, principals share clients again. After a cluster has grown severalfold, the writing clients can exceed their share of the descriptors until a restart.
Each server assumes that the others have its own limits.

**Tests.** `largest_clusters_of_version_0_2_0_accept_clients`, `additional_gateway_clients_leave_half_of_the_client_limit` and `reads_and_writes_of_each_principal_keep_their_own_client`.
