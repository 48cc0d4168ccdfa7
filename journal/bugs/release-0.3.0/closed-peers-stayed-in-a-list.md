# Closed peer connections stayed in a list

**Found by** a model tester, from the code. A worker lists the peers that have just sent input, and removed closed ones only while it coalesced responses. Otherwise each reconnection added an entry that every read of a peer searched.

**Fix.** Closing a connection removes it.

**Cost.** Not measured. Closing a peer's connection scans the list once, which has at most one entry for each open connection of a peer.

**Test.** `closed_peer_is_no_longer_listed_as_active`.
