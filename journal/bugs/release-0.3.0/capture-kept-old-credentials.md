# After a rotation of credentials, a backup or a standby could never copy a partition again

**Found by** a model tester of the operator's tools. Both kept following the log, but no base completed.

**Cause.** Only the client reloaded the token and the certificates. The connections of the image streams used the options from the start of the process.

**Fix.** Each such connection reads the files first. **Test.** `capture_copies_partitions_with_rotated_credentials`. **Cost.** Two file reads for each connection.
