# Reading a feed's backlog deposed primaries and exceeded the memory limit

**Found by** a model tester of reads. A backlog of 4.4 million inserts in one partition cost three elections, and one of 6 million additions delivered nothing.
A backlog of 685 MiB took every server 700 MiB above its memory limit.

**Cause.** A queue is in the order of application, and a change refers to its row in the table or in a later change. So a primary indexed the whole backlog before its first page, at about 340 bytes
for each row, against 99 that `--max-bytes` counts. The steps were bounded, but one that doubled an array copied hundreds of megabytes. A poll was enough to build and keep such an index.

**Fix.** The index holds a window: the changes with the lowest positions, a sixteenth of the backlog, but at least 16 pages or 1 MiB, and at most 32 MiB. Two scans of the rest, of 65,536 changes in each request,
add the late changes that sort into the window, and sum up what the others have done to its rows. Once the window is acknowledged, the next one is built.

| Attempt | Result |
|---|---|
| Grow the index in chunks | Not built: it bounds the turns, but not the memory |
| A window of a fixed size | Not built: each window scans the rest, so the time is quadratic, and thousands of partitions each keep one |
| Store the rows of a window when it is built | Not built: that takes one long turn, and the retention would void the window with each drop |

**Tests.** `small_pages_of_a_long_backlog_equal_one_large_page` compares windows with the path for short backlogs, beside late additions, large rows and live writes.
It fails without the reset of the tails, without the versions of omitted additions, and without their copies of large rows.
`index_of_a_long_backlog_holds_a_fraction_of_its_rows` checks the size.

**Cost.** Catching up scans each change about 32 times. With debug servers on a busy machine, a consumer received 2.0 million of the inserts and 2.3 million of the additions in 40 s.
The rate of a release build was not measured. Above 512 MiB in one partition the window stops growing, so that count rises with the backlog.
The indexes of one feed still take up to a fifth of its backlog, and 110 MiB in one partition.
