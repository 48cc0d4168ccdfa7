# Clients tried one proxy at a time, and only among a partition's copies

**Found by** a model tester who checked histories under partial cuts. Commits paused for 2 s when a primary lost its links from the clients
and from one backup. A gateway that had lost its links to all three copies never resumed.

**Cause.** A client had one proxied link for each server, and waited for its handshake. It learned of proxies only from the answers of replicas.

**Fix.** There is one proxied link for each pair of server and proxy. They connect at once, and the client keeps one. If it reaches no replica,
it asks two responsive servers every 100 ms, in rotation, and probes for the route through them.

**Tests.** `proxy_that_is_cut_off_from_the_primary_does_not_delay_another` and `client_that_is_cut_off_from_all_copies_uses_any_server_that_it_reaches`. Both failed before.

**Cost.** While all copies of a partition are down, each client that needs it opens up to 60 short connections a second to other servers.

**A regression.** A model tester of this fix froze all three copies. The proxies' dials for 100 clients then filled the handshake pools, and no new client
connected to a healthy server. A proxy now dials a silent target four times a second, and refuses the rest at once
(`silent_target_is_dialed_four_times_a_second_until_it_answers`).
