# A move rolls back, instead of throttling, if one row takes long on the link

**Open.** Release 0.2.0 has it too. No write fails, and the partition stays where it was.

**Found by** a model tester of the [throttle's fix](move-to-a-slow-disk-refuses-writes.md), on real processes.

**Symptom.** With rows of 100 KB at 600 or 800 KB/s and a link of 500 KB/s, 8 of 8 moves ended with "did not take over in time", and rejected no write.

**Cause**, from the code. Such a row takes 200 ms on the link, so the target acknowledges nothing for a whole handover timeout. The primary takes that for a stall, which forbids the throttle, and `QueueMeter` takes it for a sync.

**Why it is open.** Acknowledgements at that interval are also what a slow disk produces, and a throttle beside a slow disk refused writes for nothing. Longer limits would bring that bug back. To tell the two apart, the primary
needs to know when the bytes arrived, which no message reports. No fix was tried.

**Test.** `move_finishes_when_writes_of_large_rows_exceed_a_low_bandwidth`, which is expected to fail.

**Cost.** None, because no code has changed.
