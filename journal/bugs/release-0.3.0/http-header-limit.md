# HTTP headers of 70,000 bytes were accepted

**Found by** a model tester of the clients. The manual promises status 431 above 64 KiB.

**Cause.** The limit was that of hyper's read buffer, which is tested only if a read leaves the headers incomplete.

**Fix.** The server also sets hyper's limit on the size of the headers.

**Test.** `headers_above_their_limit_get_status_431`.

**Cost.** Not measured. Headers above 64 KiB, which could pass before, are now always refused.
