# A server that accepts no connection

**Found by** model testers of placement and of recovery.

**Symptom.** Behind a firewall rule or a wrong `--advertise-host`, a server held primaries that no client reached. 17 of 40 writes failed without end, and `/readyz` was 200.

**Cause.** Replication works over the connections that the server has dialed, so no peer suspected it. The proxy dialed the same address as the client.

**Fix.** A proxy whose dial fails or takes 30 ms asks the target, over their peer connections, to dial back. The target treats that connection as an accepted one, with the access of the client's token and not of the proxy's certificate. Each server also has a peer dial its advertised address every 3 s; after two refusals it logs a warning and fails `/readyz`.

**Test.** `primary_that_accepts_no_connection_commits_and_is_not_ready` and `callback_has_the_access_of_the_token_and_not_of_the_proxy`.

**Cost.** Two handshakes for each server every 3 s. Such a server keeps its roles, so its clients' bytes pass through the control threads of its peers.
