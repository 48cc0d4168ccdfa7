# Requests refused by an unavailable home locked rows elsewhere

A model tester of the core killed both backups of a home. Each client that had been quiet still held the home's token, so its first
checkout sent a `Prepare` to a healthy partition. The checkout was refused, and its intent stayed until the outage ended.

A participant now drops a client's `Prepare` if it knows that the home has no primary, or if the home has left a `Prepare` or two
inquiries of this worker unanswered and sent nothing since. A home that is available after all prepares again, at the cost of a round trip.

That left two of five rows locked, by workers that had no sign of the outage yet. So the former primary now keeps its last token, and
aborts those of its attempts that it never started. Nobody else can start them. If that server is dead or frozen too, no request is refused,
and a worker's intents of the first 150 ms are in doubt like those of any transaction in flight.

Tests: `prepare_for_an_unresponsive_home_locks_no_row`, `former_primary_aborts_only_the_attempts_that_it_never_started`.
