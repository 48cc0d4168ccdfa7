# A write of an ended attempt committed with the next one

**Found by** a model tester of the clients. A function ran two steps under `asyncio.gather`, and one raised on inconsistent reads. The other
went on while the function ran again, so both debits committed: 314 of 5,000 checkouts were charged twice, without any fault.

**Cause.** All attempts shared one handle, in Python and in Rust, and nothing marked the end of an attempt.

**Fix.** A handle belongs to one attempt, which ends when its commit or abort starts. After that its reads and writes fail with
`invalid_request`. In Rust, the handle that ended an attempt moves on to the next, so a loop around `Client::begin` works as before,
provided that it makes its clones anew for each attempt.

**Tests.** `test_ended_attempt_can_neither_read_nor_write` in `python/tests/test_attempts.py`, and `cluster`
`attempts::handle_of_an_ended_attempt_can_neither_read_nor_write`. Both failed before the fix.
