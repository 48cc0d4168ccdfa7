# Another program on its former port blocked a moved server

**Found by** a model tester of the server fixes. A server restarted at another port, and could not rejoin while an HTTP server had the former one.

**Cause.** The [check for duplicate ids](two-servers-with-one-id.md) took every silent listener for the paused former process.

**Fix.** A paused process keeps its port open. So once the address has refused a dial that began after the last handshake, a silent listener
there no longer keeps the id. A process that answers with the id still does. A closed connection is no such evidence: running servers close them too.

**Test.** `moved_server_rejoins_while_a_silent_listener_has_its_former_port` (real processes).

**Cost.** A paused server behind a firewall that rejects connections can lose its id. A peer that did not dial while the port was closed
still waits for the listener to end. Peers with messages for the server dial at least every 250 ms.
