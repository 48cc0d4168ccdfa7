# A changed byte on a link without TLS was stored as data

**Found by** a model tester, whose relay changed one byte of an entry on its way to a follower.

**How it showed.** The follower logged the entry under a valid checksum of its own. A [move or a repair](duplicates-outvoted-the-correct-copy.md) then spread it.
The same byte in a request, a response or a backup's stream had no second copy to be compared with.

**Cause.** Frames relied on TCP's 16-bit checksum, which every relay computes anew.

**Fix.** A connection without TLS carries [blocks with checksums](../../../docs/protocol.md#checksums), and a mismatch closes it. The protocols already survive a closed connection.
That covers peers, heartbeats, clients, `stampede proxy`, backups, exports and standbys. A server that forwards a client's connection passes the blocks on unchanged.
The length has its own check, because a longer one would make the receiver wait.

The two ends agree in the handshake, by a trailer that 0.2.0 ignores. A switch at cluster version 2 was rejected: clients have no cluster version, and open links would have to change
their format midway. So a link is unprotected only while one of its ends runs 0.2.0. HTTP without TLS has no checksum.

**Test.** `changed_byte_reaches_no_copy_no_client_and_no_export` on real processes, and the tests of `checksum.rs`, which flip every bit.

**Cost.** 12 bytes for each write or 32 KiB, and one hash and one copy of every byte at each end. The throughput was not measured.
