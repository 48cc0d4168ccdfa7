# The resend of a committed HTTP write was `aborted` after its deadline

**Found by** a model tester of access control and HTTP (`http_resend_after_deadline_is_aborted`). A caller that followed the manual's first example resent at its timeout, and only ever got `aborted`.

**Cause.** `deadline_unix_ms` refused the request while it was parsed, without a look at its key.

**Fix.** After the deadline, a write reads its key's row instead of executing, and repeats the outcome. Without one it fails with `timeout` as before, or with `key_expired` if a commit may have been forgotten. If the read fails, the outcome is unknown.
A status query would have been shorter, but it closes the key, which a resend with a later deadline may still use.

**Tests.** Both tests of deadlines and retentions in `http::delayed_requests`.

**Cost.** A late write takes one or two reads.

**The command line.** A model tester of the clients saw that `stampede transact` lacked the gateway's test of an expired key, and so reported `aborted` for a key that had committed. Both now call `check_key_expiry`
(`copy_of_a_write_that_arrives_after_the_retention_overwrites_nothing`).
