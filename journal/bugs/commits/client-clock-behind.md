# A client whose clock was behind starved all others

Model testers of histories and of transactions set one client's clock back by 10 s. It committed 9,150 times on a contended row, and
another client 10 times. Workers replaced only priorities in the future, and took any in the past for a real age.

A worker now estimates each connection's clock from its highest recent priority, and converts the priorities of one that is more than
100 ms from the median. So a transaction keeps its age across retries, whichever way its client's clock is wrong. The earlier vote
among requests could not serve as the reference: a client that starves the others soon sends most requests.

Test: `clients_share_a_row_whatever_their_clocks`. The cost is a hash lookup for each request that waits or has participants. A connection
whose only recent request to a worker is a retry counts its age there from that request.

## A median that moved back starved queued requests

A model tester of placement let a client at +10 s read two rows and exit. Of two clocks the later is the median, so a correct client's
priorities moved 10 s ahead. A third client moved the median back, but the queued requests kept their ranks, and failed with `conflict` after 4.8 s.

Each tick now gives a task or a scheduler's waiter whose priority is over 100 ms in the future the priority of a new request. A multi-partition attempt
restarts for that, once, because wound-wait needs one rank in all queues. Keeping the converted time monotonic was not built: each worker would
keep its own shift, and participants compare the ranks of all homes.

Tests: `queued_writes_do_not_starve_when_the_median_clock_moves_back`, and the same for reservations. Homes that serve different sets of clients can still
have different medians.
