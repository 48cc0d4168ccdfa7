# A half-closed HTTP connection gets no response (open)

**Found by** a model tester of the platform, with a client that shuts down its sending side as `nc -N` does.

**Cause.** By default hyper drops the handler when the input ends.

**A failed attempt.** `half_close(true)` answered such clients. But hyper then stops watching the input during a request, so a connection
that its client had closed kept its slot until the request's timeout, and could not be evicted. A model tester of the fix showed 20 clients
beside one unavailable partition failing half of all other reads and probes. That is worse than the bug, so the change was undone.

A fix must notice the end of the input by itself, and make the connection evictable from then on.
