# The servers dropped a backup's log although they had room

**Found by** a model tester of backups, twice. Both left a gap after an interruption of 6 s.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| 160 MiB of writes to one partition, with 1 GiB for the log | The limit of 128 MiB for a follower also applied to a lease | While a partition has a lease, each copy keeps up to 3 GiB, within the server's budget | `lease_keeps_more_than_a_follower_may_lack_on_every_copy` |
| Eight exports | A ninth reader took the lease of any that had been silent for 2 s | Resumable readers and the others each have eight leases. A request says which it is, in a trailing field | `exports_do_not_take_the_lease_of_an_interrupted_backup` |

**Cost.** One partition can take the whole budget of the log. A command of 0.2.0 counts as an export.
