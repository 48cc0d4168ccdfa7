# One slow disk delayed the commits of its primaries

**Found by** a model tester of the core. With syncs of 400 ms on one server and 36 MB/s of writes, small writes took seconds once its backlog reached 128 MiB.

**Cause.** The log's credit, which bounds that backlog, made the primaries wait for their own disk. Nothing moved them to the two healthy copies.

**Fix.** A primary hands its role over if its server's log is congested (from 64 MiB), its own disk lacks an entry that was committed five failure timeouts ago, and both backups are caught up. Equally slow disks cause no handover, because commits then wait for them.

**Test.** `primary_hands_over_before_the_backlog_of_its_disk_delays_writes`, which failed before.

**Cost.** One handover for each written partition. If the backlog reaches its limit within the first second, writes wait for the rest of that second.
