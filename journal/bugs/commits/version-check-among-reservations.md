# A version check with a write starved among reservations

A model tester of transactions could not change a price with `[check version, put]` while interactive checkouts read it. Such a
check failed at once whenever a reservation was held or queued for the row, so a one-shot transaction never got a position in the queue.

It now fails only for an older reservation. A retry keeps its age, so it soon is the oldest, and waits.

Test: `version_check_with_a_write_does_not_starve_among_reservations`. A check that fails this way now starts a task first, which gives it a rank.
