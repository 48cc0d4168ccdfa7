# A server with a slow outbound link stalls a client's other partitions

**Found by** a model tester of slow links. One of five servers could send 1 Mbit/s, with a queue of 1.5 s, and the balancer was paused. One client wrote 3 KB to each of
10 partitions every 100 ms. In 5 of 9 runs, its partitions without a copy on that server paused for 1.2 to 4.8 s, and up to 265 of their writes failed.
On commit 45a6646, they paused for 1.2 to 1.9 s in 5 of 7 runs, without failures. A client that used only those partitions had gaps of 0.1 s. With the balancer running, the longest was 0.6 s.

**Probable cause**, read but not traced. `Pacer::record_pong` passes every pong to the window for all servers, which the slow server's pongs reduce. That server's requests
then fill the window, because only those on suspected links are exempt. See [client pacing](../../decisions/client-pacing.md).

**Fix.** A client has [one window for each server](../../decisions/one-scheduler.md), and none for all. The longest gap in five runs of the [script](../../../reproductions/network/slow_server_stalls_other_partitions.py) was 0.2 s.

**Test.** `slow_server_does_not_limit_the_requests_to_another`.
