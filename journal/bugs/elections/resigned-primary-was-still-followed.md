# A resigned primary was still followed

**Found** by a model tester of placement. One of four servers lost two of its three links during a drain, and a few partitions were unavailable for 2.3 s.

**Cause.** A follower refuses pre-votes for `primary_timeout`, 2 s, while its primary's server answers pings. Only a pre-vote from that server told it of a resignation. In a joint configuration the others needed its vote, and:

- A primary that had appended the final configuration sent no pre-vote to the leaving member.
- A follower that ranked before the resigned primary granted the pre-vote, and went on following.

**Fix.** A pre-vote from the followed primary always ends the following. A primary that loses its quorum sends `Resigned` to the leaving member. A follower that refuses a pre-vote asks its primary
with `QueryRole`, which covers a lost notice and every other way of losing the role. Only pre-votes and timers change, so no safety rule does.

The query alone left gaps of up to 1.07 s. A primary notices failed outbound links only after 600 ms, when the others' campaigns have backed off. The leaving member then won, and handed over to the server with the failed links.
So a member that refuses its former primary as a non-member also campaigns at once.

On real processes some writes still took 1.0 to 1.1 s, although the election took 250 ms. A replica parked requests for 300 ms at a time if it reached any other server of its configuration,
which in a joint one is no quorum. It now needs a quorum (`target_without_a_reachable_quorum_parks_no_request`). A replica whose campaigns keep failing also parks no more client requests.
The scenarios show no effect of that, but four runs on real processes each reached 1.1 s without it (on a busier machine), and at most 0.77 s in 80 cuts with it.

**Test.** `migration::link_failures` cuts each subset of each server's links, in each direction, at each step of the move of a primary and of a backup. Five of its six tests failed before, with gaps of 2.1 to 4.7 s.

**Cost.** One message for each pre-vote that a follower refuses.
