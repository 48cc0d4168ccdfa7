# Reservations that nobody could use blocked a hot row

Model testers of histories and of transactions killed or froze a client with 50 interactive checkouts on one row. Others then waited
for 4.9 s, because each of its queued `Reserve`s was granted in turn and held the row for a whole lease. Baskets that also needed an
unavailable partition had the same effect with a live client.

- Once a reservation expires, the worker answers that connection's earlier `Reserve`s with `conflict` instead of granting them. A live client
  resends them with their priority, so a function that outlasts its lease costs its client's queued requests one round trip each.
  Dropping the requests of closed connections would have missed a frozen client.
- A client that has no reachable primary for some of a transaction's partitions first sends those an empty `Reserve`. It schedules and
  reserves only after their answers. That costs a round trip when it opens a connection.

Tests: `queued_reservations_of_a_frozen_client_delay_others_for_one_lease`, `transactions_that_need_an_unavailable_partition_reserve_no_other_row`.
