# An export, a backup and a standby never reached the end of one busy partition

**Found by** two model testers. Beside 40 to 70 MB/s of writes to one partition, an export took over 15 s instead of 0.5 s, and a standby lagged by 16 to 30 s.

**Cause.** A page leaves after a round of commits, and its limit came from the shortest round trip of any partition: 64 KiB on a LAN. Only a page that reaches the end of the log resolves a timestamp.

**Fix.** Each partition's limit is twice its last page, up to 4 MiB. It halves while a page takes a second, and returns to the minimum after a failure, so a slow link causes no endless timeouts.

**Test.** `cuts_advance_beside_a_partition_that_writes_several_pages_in_each_round`.

**Cost.** A reader that catches up takes larger pages, so single turns of a worker are longer. That was not measured.
