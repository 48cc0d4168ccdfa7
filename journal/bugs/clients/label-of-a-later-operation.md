# A repeated checkout was answered `sold_out` although its order existed

**Found by** model testers of the clients, of transactions and of histories. With labels, an error must name the first failing operation.

| Path that named a later one | Fix |
|---|---|
| A prepared transaction skipped the diagnosis | It takes the same path. If nothing fails any longer it cannot run again, and ends with `conflict` |
| A read in an interactive transaction tested only the writes of its own row | It also reads the rows of the earlier writes, and the attempt validates them |
| The diagnosing read failed, and the server's error was reported and recorded under the key | The read's retryable error is reported. Rows that exceed one response are read seven at a time |
| An earlier `update` without a condition was not tested | Every earlier `update` is tested |

**Tests.** `python/tests/test_failures.py` and `machine` `labels`, which failed before the fix.

**Cost.** A labelled failure takes the additional read in more cases, and is retryable while an earlier operation's partition is unavailable.

A model tester later got such a label in a quarter of all answers beside a concurrent writer. Once the server's failed operation passed, the search went on to later ones and
skipped those whose rows it had not read. It now stops there, and the transaction runs again (`operation_after_the_failed_one_is_not_named_because_those_between_were_not_read`).

A third model tester repeated an acknowledged order beside 3 ms of jitter, and got a later label in 40% of the calls. The client skipped the read if all earlier operations had the
failed one's partition key, but a server reports a failure without waiting for the intents on other rows. It now skips the read only for the same row
(`earlier_row_with_the_same_partition_key_is_read`, which failed before). That costs such failures one read.
