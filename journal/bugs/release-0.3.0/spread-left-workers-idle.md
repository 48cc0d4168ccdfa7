# `balance spread` left workers idle

**Found by** a model tester of the operator's tools.

**Symptom.** After six keys were spread over three servers with two workers, three workers had all the load.

**Cause.** The plan chose only servers. The worker followed from the partition's number, and a partition that had moved for load returned to it after 30 s.

**Fix.** The plan levels the load per worker of the servers, and then the primaries within each server. The command sends each server its workers, which replace the default ones until
the process ends. The followers use the primary's worker index, so replication needs no further hop. The request comes from the client, so it needs no cluster version.

**Test.** `spread_gives_each_worker_one_partition_whatever_their_default_workers`.

**Cost.** A partition on another than its default worker may take one more hop within the server, so only those change that gain from it. A restart forgets the choice.
