# An expired key was reported as `cancelled` after a lost response

**Found by** a model tester of holds and keys, in 39 of 399,932 resends beside failovers (`expired_key_is_reported_as_cancelled`). `cancelled` says that nothing has committed, but the orders existed.

**Cause.** `key_expired` travels as `cancelled` with an operation index, and the home stored no reply for that code. The resend of the id got a plain `cancelled`.

**Fix.** The home stores the reply of a cancellation that has an index. Servers and clients of 0.2.0 read it like any other.

**Test.** `expired_key_is_reported_as_such_after_a_lost_response`.

**Cost.** One reply for each request under an expired key, until its client confirms it.
