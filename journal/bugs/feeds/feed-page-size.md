# Feed pages had no bound

**Found by** model testers of the clients, the limits and the connectors. On links of 700 kbit/s no page arrived before its timeout. Over HTTP,
pages of up to 732 MiB took a server 900 MiB beyond its memory limit. And 16 idle consumers held the whole HTTP budget.

**Cause.** A page asked up to 128 partitions for 64 KiB or one row each. The gateway charged a constant 16 MiB, also through the pauses.

**Fix.** A poll returns only the size of a backlog. Fetches then ask for at most 2 MiB together. That bound starts at 256 KiB, and follows
the duration of the fetches. The gateway reserves eight times their size before it sends them, and nothing for polls or for up to 16 KiB.
It charges a table scan's large rows before it encodes them.

**Tests.** `page_does_not_hold_a_large_row_of_every_partition`, `idle_consumers_take_none_of_the_memory_budget` (real processes) and
`pages_fit_the_timeout_of_a_slow_link_and_grow_on_a_fast_one`.

**Cost.** One more request and round trip for a partition that has changes. `feed read` of 500,000 changes in 4,096 partitions took
8.2 to 9.0 s instead of 6.7 to 7.6 s, in three runs each on a machine with a load average near 50.
