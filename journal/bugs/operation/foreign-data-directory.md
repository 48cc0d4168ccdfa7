# A server served another cluster's data directory

**Found by** a model tester of placement. A production server that started with a staging volume sometimes kept running, as a
member of staging at a production address. Writes there were confirmed and absent from production.

**Cause.** The refusal by the seeds raced with the workers, which dialed the servers in the directory's cluster record.

**Fix.** `net/join.rs` probes the seeds before the log is opened, and before any peer or client is accepted. It decides from all
answers. The cluster record has the server's previous address: if that has changed, a seed must confirm the cluster.

**Test.** `directory_of_a_running_cluster_is_refused_although_that_cluster_answers_first`.

**Cost.** A start waits up to 1.5 s for unreachable seeds and 5 s for paused ones, unless half of the seeds have confirmed its
cluster and its address is unchanged. A server at a new address needs one running seed.

**Remains.** Without seeds, a foreign directory cannot be told from a server that has moved to this address.
