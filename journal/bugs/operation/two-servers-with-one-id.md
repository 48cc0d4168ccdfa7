# Two servers ran with one id

**Found by** a model tester of placement. Of two empty servers that started together with one `--id`, both kept running in one of five
attempts, and partitions were degraded again and again. By the code, a duplicate also displaced a paused server.

**Cause.** Each peer decided alone, only for inbound connections, and not atomically. A process ignored refusals once any peer had accepted it.

**Fix.** A server registers a peer's process atomically, in both directions, and tells the loser to stop. The process that it has known for
5 s wins, and otherwise the higher incarnation, so all servers choose the same one. A process whose port accepts connections keeps its id,
and the duplicate retries.

**Tests.** `one_of_two_servers_that_join_with_the_same_id_exits`, `duplicate_does_not_displace_a_paused_server`.

**Cost.** The id of a frozen server cannot move to another address until that process is killed.
