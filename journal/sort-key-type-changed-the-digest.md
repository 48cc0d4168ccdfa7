# The type of a sort key in `on_expire` changed the digest

**Found by** a model tester of holds and keys (`resend_with_on_expire_is_not_replayed`). A hold from Python that was resent over HTTP failed with `already_committed`.

**Cause.** That sort key is encoded as a value, because it may be a placeholder, and the digest covered its tag. Python's default is bytes, and that of JSON a string.

**Fix.** The digest takes every such sort key that is UTF-8 as a string, which is what the gateways of 0.2.0 send, so a resend across a rolling upgrade still matches. A resend also accepts the digests that 0.2.0 stored for its own spelling and for bytes.
A client of 0.2.0 that sends bytes gets `already_committed` for a hold that a new client has committed.

**Test.** `resend_of_a_hold_is_a_replay_with_either_type_of_its_sort_keys`.

**Cost.** A client hashes a keyed request with an `on_expire` three times.
