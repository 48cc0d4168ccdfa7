# A feed omitted the rows of a large transaction

**Found in** the manual, by the model that listed the promises: after 8 MiB in one partition, a write had `row: null`.

**Cause.** The rows were left out to keep the log entry below the frame limit of 64 MiB.

**Fix.** Every write has its row. The limits of a transaction bound such an entry at about 88 MiB, so the frame limit is now 96 MiB.

**Test.** `each_write_of_the_largest_transaction_has_its_row` (simulator).

**Cost.** Such a transaction logs up to 24 MiB more.
