# A server that accepts no connection

**Found by** model testers of placement and of recovery.

**Symptom.** Behind a firewall rule or a wrong `--advertise-host`, a server held primaries that no client reached. 17 of 40 writes failed without end, and `/readyz` was 200.

**Cause.** Replication works over the connections that the server has dialed, so no peer suspected it. The proxy dialed the same address as the client.

**Fix.** A proxy whose dial fails or takes 30 ms asks the target, over their peer connections, to dial back. The target treats that connection as an accepted one, with the access of the client's token and not of the proxy's certificate. Each server also has a peer dial its advertised address every 3 s; after two refusals it logs a warning and fails `/readyz`.

**Test.** `primary_that_accepts_no_connection_commits_and_is_not_ready` and `callback_has_the_access_of_the_token_and_not_of_the_proxy`.

**Cost.** Two handshakes for each server every 3 s. Such a server keeps its roles, so its clients' bytes pass through the control threads of its peers.

## Its address leads to another server

A model tester of the operator's tools added a server with a copy of another's configuration. Its partitions failed every request, because the proxy dropped the callback
once its dial had succeeded, and checked the id afterward. A dial that reaches another id now counts as failed
(`proxy_reaches_a_target_whose_address_leads_to_another_server`, which failed before).

## Two such servers in one partition

The same tester added three servers whose names did not resolve. They received copies, had no link to each other, and one crash then stopped up to 25 of 64 partitions.
A server now receives automatic moves only once a peer has connected to it. Waiting for two refusals instead would not do: dropped packets take longer than the join delay.
A repair or drain without another target still uses it, if the other two members accept connections
(`servers_that_accept_no_connection_take_only_repairs_and_share_no_partition`, which failed before). The cost is up to one report period before a new server's first copy.
`init` and `migrate` do not apply this rule.

With 10 ms of delay, a model tester then saw an empty server at a dead one's address get none of its copies: its first report preceded the check. Repairs now wait
for that check, for at most the repair delay (`successor_receives_all_copies_although_its_address_is_confirmed_late`, which failed before).

The zone of an unreachable server without copies no longer counts for the zone limit, which had forced repairs onto it
(`zone_of_an_unreachable_new_server_attracts_no_repair`, which failed before).

The same tester's drain from one unreachable server to another left its primaries, because the target had no link to the leaving primary. That link is now required,
and a draining primary that accepts no connection first hands its role to a backup that does (`drain_finishes_between_two_servers_that_accept_no_connection`, which failed before).
The cost is one more handover for each of its primaries.

A model tester of the operator's tools joined two such servers with `migrate`, which exited with 0 and left the partition degraded. Operator moves skipped the check of the links, and are now refused
(`migration_does_not_join_two_servers_that_accept_no_connection`, which failed before).

A target whose first address check had no result yet was still accepted, because every server of a new cluster is in that state. Such a move is now logged, but sends no command until
one end of each link is confirmed. It is cancelled once the check fails, or has had no result for the repair delay (`migration_does_not_join_two_servers_before_their_first_address_check` and
`migration_that_awaits_an_address_check_finishes_after_it_or_is_cancelled`, which failed before). The cost is that a copy in a new cluster waits for that check.
