# Requests refused by an unavailable home locked rows elsewhere

A model tester of the core killed both backups of a home. Each client that had been quiet still held the home's token, so its first
checkout sent a `Prepare` to a healthy partition. The checkout was refused, and its intent stayed until the outage ended.

A participant now drops a client's `Prepare` if it knows that the home has no primary, or if the home has left a `Prepare` or two
inquiries of this worker unanswered and sent nothing since. A home that is available after all prepares again, at the cost of a round trip.

A worker that has no sign of the outage yet still installs such intents, for about 150 ms from the first one. They are in doubt like
those of any transaction in flight: only the home can know that it never started the attempt.

Test: `prepare_for_an_unresponsive_home_locks_no_row`.
