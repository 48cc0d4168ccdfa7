# A graceful stop did not wait for a member that was catching up

**Found by** a model tester of the operator's tools. A server exited 1.4 s after `SIGTERM` while another lagged by 700 MB, and commits stopped for 5 s.

**Cause.** A backup tested only that the other members answered pings. It cannot know their lag.

**Fix.** A stopping backup asks its primary every ping interval whether the other caught-up members form a quorum. The last answer counts, and only in its epoch.

**Test.** `graceful_stop_waits_for_a_member_that_is_catching_up`, which failed before.

**Cost.** A stop takes up to one ping interval (50 ms) and one round trip longer.
