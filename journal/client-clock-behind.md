# A client whose clock was behind starved all others

Model testers of histories and of transactions set one client's clock back by 10 s. It committed 9,150 times on a contended row, and
another client 10 times. Workers replaced only priorities in the future, and took any in the past for a real age.

A worker now estimates each connection's clock from its highest recent priority, and converts the priorities of one that is more than
100 ms from the median. So a transaction keeps its age across retries, whichever way its client's clock is wrong. The earlier vote
among requests could not serve as the reference: a client that starves the others soon sends most requests.

Test: `clients_share_a_row_whatever_their_clocks`. The cost is a hash lookup for each request that waits or has participants. A connection
whose only recent request to a worker is a retry counts its age there from that request.
