# A feed reported its end before an acknowledged commit

**Found by** a model tester of the connectors, in 10 of 503 reads under packet loss.

**Cause.** A participant queues a change when the `Commit` arrives, which is after the client has its answer.

**Fix.** A page without a backlog names the oldest intent that writes a table of the feed. The client returns an empty page only once every
partition has resolved the intents that it had at its first answer in that call. Later intents do not count, so they cannot starve it.

**Tests.** `empty_page_names_the_intent_of_an_acknowledged_commit` (simulator) and
`partition_is_confirmed_once_its_intents_from_before_the_call_are_resolved`.

**Cost.** While such an intent is in doubt, a read without changes fails after 20 s. Earlier native clients keep the bug.
