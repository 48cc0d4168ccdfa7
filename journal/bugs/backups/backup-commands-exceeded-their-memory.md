# `export` and `backup` exceeded their stated memory

**Found by** a model tester of recovery. Both took over 3.5 GiB where the manual allows 3.

| Command | Cause | Fix |
|---|---|---|
| `export` of 9 million small expiring rows | The budget of 1 GiB counted bytes of the file. The store, the expiry index and the lines of whole partitions came on top | The budget counts an upper bound of the loaded partition, also for `restore`. A thread formats only as many lines as its partition has bytes, and the rest are formatted while they are written |
| `backup` into a pipe that pauses | Withholding acknowledgements left each of 4,096 streams its window of 1 MiB, and further streams were started | At 512 MiB of queued output, `Pause` closes every window and no stream starts |

A stream that waits for the output no longer counts as having lost its marker.

**Rejected.** Not reading the sockets: the servers would buffer those windows instead. Starting no stream from 32 MiB on: a model tester of this fix
showed that writes which outpace the pipe then keep the remaining partitions from ever starting (`stream_starts_while_the_output_is_only_congested`).

**Tests.** `memory_budget_covers_the_snapshot_of_small_expiring_rows`, `export_buffers_no_more_lines_than_the_size_of_their_partition`,
`blocked_output_pauses_the_streams_and_starts_no_other` and `paused_stream_sends_nothing_until_it_is_acknowledged`.

**Cost.** Fewer large partitions load in parallel. Writes during a long pause reach the servers' log budget sooner, which makes the backup copy those partitions again.
