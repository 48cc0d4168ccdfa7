# An idle client generated expired keys after a restore

**Found by** a model tester of the connectors (`gateway_issues_expired_keys_after_restore`). Three seconds after a restore, every server's `POST /v1/keys` returned a key that was refused with `key_expired`. The known issue of an idle client on a standby had the same cause.

**Cause.** A client dated its keys with a generation that it had cached for up to a minute. A restore, a promotion and a lossy recovery expire that generation, and notify nobody.

**Fix.** A key needs a generation that a server has stated within half a second, which is as long as those commands wait before they end. A client that generates keys refreshes it after half of that time.

**Test.** `client_that_was_idle_on_the_standby_generates_valid_keys_after_the_promotion`, which was an expected failure.

**Cost.** The first key after a pause of half a second takes a round trip, for which the client's other new writes wait too. A client that reaches no server generates no key.
