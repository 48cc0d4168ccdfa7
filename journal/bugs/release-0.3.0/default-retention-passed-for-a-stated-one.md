# The default retention of a key passed for a stated one

**Found by** a model tester of holds and keys. On servers that keep keys for 7 days, an undated key committed again after 25 hours (`undated_key_ignores_server_retention`). On servers with 2 s, a UUID that asked for
12 hours expired after 8 s (`dated_key_ignores_longer_retention`).

**Cause.** A request without a retention carries the client's 24 hours. For an undated key the server took that as a wish for less than its own retention. For a dated key it ignored everything up to 24 hours.

**Fix.** Exactly 24 hours means "the servers' retention", which also repairs the requests of earlier clients. Every other value counts as stated, and a client sends a stated 24 hours as 1 ms more.
An undated key without a stated retention still lasts at least 24 hours, because its client may resend it for 12. A status query no longer shortens the row of a failure.
A backup or a promotion that completes a pending intent gave its key 24 hours, and now reads the source's retention from the key floor.

**Tests.** `undated_key_lasts_for_the_retention_of_the_servers_unless_its_request_states_one`, `key_of_an_intent_lasts_for_the_retention_of_its_source` and `dated_key_lasts_for_the_longer_retention_of_its_request`.

**Cost.** Those keys take memory for as long as the manual says.
