# A half-closed HTTP connection got no response

**Found by** a model tester of the platform, with a client that shuts down its sending side as `nc -N` does.

**Cause.** By default hyper drops the handler when the input ends. **Fix:** `half_close(true)`.
**Test:** `half_closed_http_connection_gets_its_response`.

**Cost.** The request of a client that has closed its connection keeps its descriptor and its memory charge until it ends.
