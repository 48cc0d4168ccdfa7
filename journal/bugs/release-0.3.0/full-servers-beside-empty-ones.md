# Full servers stayed full beside empty ones

**Found by** a model tester of overload, with two scripts.

**Symptom.** Servers at their limit refused inserts for good, while others were half empty or new.

| Cause | Fix | Test, which failed before |
|---|---|---|
| Only copies above the server's mean size left it. One large partition raised that mean above all others, and fitted nowhere itself | Smaller copies leave after a whole pass in which no large one could | `full_server_gives_small_copies_away_if_its_large_one_fits_nowhere` |
| Any lost copy stopped all optional moves, even if no server could take it | Only a repair that runs or has a possible target has priority | `added_servers_take_copies_while_a_repair_is_blocked` |
| Only the first full member of a partition was considered, even if its zone had no room. Reading the code showed this one | Each full member is considered | `full_server_is_relieved_beside_one_whose_zone_has_no_room` |

**Cost.** A server that one partition fills gives away all its other copies that hold data. That frees little, but lets those partitions grow again.
`server_at_its_memory_limit_gives_up_a_large_copy` relied on their staying, so its second half now starts a new cluster.
