# A graceful stop ended too early

**Found by** a model tester of placement.

**Symptom.** `SIGTERM` closed HTTP requests after 2 s. A server also exited at once beside a peer that had stopped gracefully, which then could not rejoin.

**Cause.** The HTTP service had two timeouts of its own. A peer counted as stopping after its process had exited.

**Fix.** Only `--shutdown-timeout-ms` bounds the requests. A peer's stop ends the wait only while that peer runs, or if no other member does.

**Test.** `stopping_server_finishes_a_slow_upload` and `stopping_server_waits_for_a_peer_that_has_stopped_gracefully`.

**Cost.** When a whole cluster is stopped one server after another, the servers between the first and the last may wait for the whole timeout.
