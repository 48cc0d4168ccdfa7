# Python's `transact` lost the writes that preceded a read

**Found by** a model tester of the clients, without any fault. With two reads under `asyncio.gather`, up to 795 of 40,000 checkouts
committed without their debit. A read that was given up under a timeout had the same effect, in the blocking client too.

**Cause.** The binding moved the pending writes into the future of the next read. They reached the transaction only when that future ran,
so another read or the commit could overtake them, and a dropped future discarded them. In Rust, the future of a read owned the whole
state of the transaction, which a drop destroyed.

**Fix.** One task per transaction owns the state, and runs a queue of steps. A read or a commit joins the queue synchronously, with the
writes that precede it. Its future only receives the result. Python's list of operations is now behind a mutex, because a second thread
could get `Already borrowed`.

**Tests.** `python/tests/test_attempts.py` discards and reorders the requests of reads. `cluster` `attempts::dropped_read_loses_no_write_and_hides_no_commit`
covers Rust. All failed before the fix.

**Cost.** One task per interactive transaction, and two more task switches per step. Not measured.
