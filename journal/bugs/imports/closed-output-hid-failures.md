# A command exited with 0 without its work if its output was closed

**Found by** a model tester of the clients: `recover --trust-disks` into a closed pipe recovered nothing.

**Cause.** Any broken pipe on standard output ended any command successfully, also before it had acted or reached its verdict.

**Fix.** Only the commands that print rows end that way. The others drop the line and continue.
**Test:** `archive_continues_after_its_output_is_closed`. **Cost:** none.
