# io_uring

Date: 2027-01-06. Area: CPU and network. Status: current.

epoll for sockets: io_uring saved 2 to 5% with few connections.

**Problem.** A turn makes one `epoll_wait`, and one `read` and one `write` per active connection. io_uring
could make all of them with one system call. It would need `unsafe` buffer ownership, a second path for TLS,
and epoll as a fallback wherever a container's policy blocks it.

**Measurement.** Commit f5dabc6 has `socket_cost`, in which one thread owns both ends of loopback connections.
The io_uring variant has registered files, deferred task work and one submission per turn, and every operation
completes within it. That is its best case. An 8-core virtual machine with Linux 7.3, three alternating runs,
microseconds per send and receive:

| Connections per turn | Bytes | epoll | io_uring |
|---|---|---|---|
| 4 | 200 | 8.5 to 8.9 | 7.8 to 8.1 |
| 4 | 16,384 | 8.8 to 9.3 | 8.5 to 8.9 |
| 256 | 200 | 10.3 to 12.6 | 9.4 to 12.7 |

**Choice.** epoll, through mio. By the medians io_uring saves 2 to 5% of the socket cost with few connections,
and 20% with many, where the ranges overlap. The cost is the TCP stack, which both share, and it hardly depends
on the size: 82 times the bytes take 4% more time. So the number of writes is what to reduce.

io_uring was not built into the socket path, and not measured on a real network. The log does use it:
see [disk-tail-latency.md](disk-tail-latency.md).
