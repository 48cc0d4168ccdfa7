# A long cursor or feed name closed the gateway's connections

**Found by** a model tester of the limits. A scan cursor of 9 MiB stopped other clients' writes for 20 s, and a feed name of 15 MB took 3 GB.

**Cause.** The client copied both into requests without a bound. The server closed the connection, and the client resent them.

**Fix.** The client validates both first, and refuses any call above the frame limit. A scan with large conditions reads fewer partitions at once.

**Tests.** `oversized_scan_cursor_is_invalid`, `oversized_feed_name_is_invalid` and `request_above_the_frame_limit_is_not_sent` (real processes).

**Cost.** None.
