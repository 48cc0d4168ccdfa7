# An interrupted `transact` or `put` printed no key

**Found by** a model tester of the operator's tools. After Ctrl-C or `SIGTERM` the command died without output, and its write committed afterward.

**Cause.** The commands print their generated key only with an outcome, and had no signal handler.

**Fix.** While the write runs, a signal cancels its call. The command then reports the outcome as at its timeout: exit code 5 and the key, or 4 if nothing was sent. It costs nothing.

**Test.** `test_interrupted_command_prints_its_key`.
