# The type of a sort key in `on_expire` changed the digest

**Found by** a model tester of holds and keys (`resend_with_on_expire_is_not_replayed`). A hold from Python that was resent over HTTP failed with `already_committed`.

**Cause.** That sort key is encoded as a value, because it may be a placeholder, and the digest covered its tag. Python's default is bytes, and that of JSON a string.

**Fix.** A resend accepts the digests of three spellings: all strings, all bytes, and bytes only for the empty sort key. A client stores that of its own spelling, as 0.2.0 does, unless it is none of the three, and then that of strings.

**What failed.** The first version always stored the digest of strings. A model tester showed that a Python client of 0.2.0 then refused the identical resend (`old_client_rejects_resend_of_new_client`). That remains only for a transaction that mixes non-empty strings and bytes.

**Test.** `resend_of_a_hold_is_a_replay_with_either_type_of_its_sort_keys`.

**Cost.** A client hashes a keyed request with an `on_expire` four times.
