# Large reads exceeded the memory limit

**Found by** a model tester under stress. With 32 workers and a limit of 1,024 MiB, 300 clients that scanned pages of 4 MiB took a full server to 1,823 to 2,016 MiB.

**Causes.** Every bound on output was per worker or per connection, so their sum grew with both. Each worker also kept megabytes of emptied buffers, and freed memory was returned only after a growth of 3% of the limit.

**Fix.** A server within 64 MiB per worker of its limit counts its large results in one budget of 32 MiB, from their execution until a socket accepts them.

- A large execution first reserves the largest possible result, and otherwise waits for a later tick. A page of a table scan is refused as `overloaded`. Small transactions never touch the budget.
- While the budget is full, each worker closes the clients above its share of it that have made no progress for 1 s, or whose output has waited for 4 s. So they cannot stop other large reads for good.
- Such a server frees its emptied buffers after each turn. Above the limit, it returns memory after each growth of 32 MiB.
- A long write is encrypted or checksummed in parts, instead of into a second copy.

**Attempts that did not suffice,** on a saturated machine:

| Variant | Peak, MiB |
|---|--:|
| A budget of 64 MiB, only above the limit | 1,605 |
| The same from 64 MiB per worker below the limit | 1,584 to 1,616 |
| Also with freed buffers and earlier purges | 1,580 |

A counting allocator showed at most 310 MiB of live buffers in the last variant. The rest was memory that the allocator had not returned, which only less concurrency and fewer copies reduced.

**Measured** with the fix: peaks of 1,282 to 1,513 MiB in six runs, against a bound of 1,536 MiB. The machine was saturated, and five of them completed only 16 to 151 scans. The sixth completed 1,018, while 387 failed
as `unavailable` and 384 timed out. The run before it, of an optimized build without the fix, peaked at 1,985 MiB and had 1,852, 29 and 71. How much of that difference the closing of slow clients causes was not measured.

**Test.** `workers_at_the_memory_limit_share_one_budget_for_large_results` holds 160 MB of results without the budget. No test measures the resident memory.

**Cost.** Near the limit, an execution of over 16 KiB repeats its first 16 KiB, at most four run at once, and one that finds the budget full waits for at least 20 ms, even if it only writes. Slow readers delay the large reads of others.

**Not counted:** pages of feeds and of the log until they are in a connection's buffer, and the results that a home has collected from its participants.
