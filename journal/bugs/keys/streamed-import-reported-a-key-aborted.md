# An import from a pipe left a committed key `aborted`

**Found by** a model tester of the clients. A keyed payment committed in the source while `scan-table | import -` ran. The target had the paid row, and answered `aborted` for the key.

**Cause.** The import limited the covered period once, before its first changed row. Later lines of a pipe can hold later commits.

**Fix.** From the first changed row on, it does so before every batch, unless the input was complete before: an unchanged regular file, or CSV, which is copied first.
That also holds for lines of any form in a cluster without a committed key.

**Test.** `key_that_is_sent_during_an_import_from_a_pipe_is_expired`, which failed before.

**Cost.** One log entry in every partition for each batch of up to about 4 MiB. With a debug build of the command on a busy machine, 200,000 piped rows for 4,096 partitions
took 5.7 and 7.2 s, instead of 4.8 and 6.7 s. Keys that are sent during such an import and do not commit are `expired` instead of `aborted`.

**Regression.** A model tester found that an outage of 8 s then ended such an import, because these entries had the timeout of one request. After the first batch they are now retried for as long as
the rows are. `import_from_a_pipe_outlasts_an_outage` failed before.
