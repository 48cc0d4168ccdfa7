# A reader locked a row with `Prepare`s

**Found by** a model tester of access control (`reader_locks_rows_with_prepare`). With 50 requests a second, a principal that may only read failed every checkout of a row.

**Cause.** A direct `Prepare` takes its locks before any home has seen the transaction, with the priority that its client states. Overlapping read locks of priority 0 kept passing the waiting writer.

**Fix.** A participant drops the `Prepare` of a principal that cannot write, and that of a restricted one whose priority is over 100 ms old. It tells the home, which prepares the partition itself, with a priority on its own clock.
A refusal would have left the home waiting for the vote of an honest client.

**Test.** `prepare_of_a_reader_or_with_an_outdated_priority_takes_no_lock`.

**Cost.** One more round trip between servers for a reader's interactive transaction on several partitions, and for the writes of a restricted client whose clock is 100 ms behind.
