# Seed connections, slow lookups and outdated DNS caches

**Found by** model testers, on real processes.

## Two connections to each seed

A seed address and a server each had a link, and the first stayed open. 600 clients held 1,202 connections per server, and at a limit of 1,000, 31.8% of the requests failed.
A seed link now closes when its server's own link starts to connect, and does not reopen beside it. Adopting the seed's connection would save one handshake, but a seed can be an alias or a load balancer,
and must keep its address when the server moves. Test: `client_has_one_connection_to_each_server`.

## A silent first nameserver

Each lookup took 5 s, as long as the handshake that contained it, and late answers were discarded. A restarted server had not rejoined after 45 s. A longer timeout would not suffice, because probes of 1 and 2 s
contain lookups too, and some run inside another server's handshake. A lookup now outlasts its attempt, and once lookups take 250 ms the attempts use the last answer. The handshake verifies the server, so an outdated answer costs only an attempt.
The server rejoined after 5.2 s. The tests are in `host_lookup.rs`.

**Remains.** The first request of a client that connects lazily, as Python's does, still spends its timeout on the first lookup. No earlier answer exists, and the lookup takes the whole 5 s.
A timeout that starts after the lookup would no longer bound a call, and a lookup in the constructor would block an event loop. Only a resolver that asks all nameservers at once would help,
and it would bypass the system's name service configuration. The request is not sent, and its retry commits.

## A rollout within one lifetime of a DNS cache

All servers got new IP addresses while the client's cache kept the old ones. Proxies worked until the last old server stopped, and then nothing committed for 22 s. A slower rollout would need to know every client's cache.
Instead each server adds the IP addresses of its peers' connections to its routing table, which a busy client fetches after each change of a route. Failed attempts alternate between the name and that address, because behind NAT only the name works.
Test: `client_follows_servers_whose_names_still_resolve_to_their_former_addresses`.

**Remains.** A client that is idle for the whole rollout waits for its cache. No server listens at any address that it has, and servers cannot connect to a client, so it can learn nothing afterwards.
Every idle client would have to poll the routing table during the rollout, which would keep its connections open for ever, and still miss a rollout between two polls.
