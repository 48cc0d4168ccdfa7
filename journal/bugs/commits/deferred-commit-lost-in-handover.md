# A failed handover left committed rows locked

A model tester of the core killed the target of a move during its cutover, under updates of 200 KB rows. Afterward 261 of 600
rows answered `conflict` on an idle cluster.

The commit of a large intent waits for a turn with budget. A flag suppresses repeated `Commit`s and inquiries meanwhile. A paused
primary drops its jobs, but it kept the flag, so nothing applied the intent after it resumed. The pause now clears the flag, and the
home's next `Commit` or the next inquiry ends the intent. All other jobs belong to work that the pause ends, or recur at each tick.

Test: `deferred_commits_are_applied_after_a_failed_handover`. The fix costs nothing.
