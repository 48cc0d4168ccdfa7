# Two continuous backups could share a new output

**Found by** a model tester of backups. A second command, even of another cluster, started before the first had stored a manifest. Both kept running, and a restore returned the second's rows.

**Cause.** A chain without a manifest counted as abandoned, so the second command took the next number. Writers conflict only on a manifest of one chain.

**Fix.** A command takes over a last chain without a manifest, so both write the same first manifest. It also exits when it lists a later chain than its own.
Readers and writers compare the cluster in the first manifest of every chain, and refuse an output that holds two.

**Tests.** `restart_continues_the_previous_chain_until_it_reaches_the_next_base` (the takeover), `command_exits_when_another_starts_a_later_chain`, `chains_of_two_clusters_restore_nothing`.

**Cost.** One `GET` for each chain at a start or a restore.
