# The cluster version

Date: 2027-01-09. Area: replication and placement. Status: current.

One commit activates a version, which then travels ahead of the data. A graceful stop paces its handovers.

**Problem.** The handshake demanded equal peer protocols, so every upgrade was a full stop. A new server took the refusal of its probes
for silence and converted its directory, after which neither release could use it beside the running cluster.

## Activating a version

The hard case is a server that rolls back, or returns with an old disk, just after it has reported the new release.

| Option | Assessment |
|---|---|
| The planner commits the version, and servers learn it from its table updates | A follower can log a new record, or pass it to an old release, before it has learned the version |
| Two phases: every server saves a promise, and then the planner activates | An old disk forgets the promise, so each connection still needs a check of its own |
| Reconnect all peers at the activation, so that handshakes carry it | A reset connection is a suspicion, so every partition would elect |
| **One commit, and the version travels ahead of the data (R37)** | Safety needs nothing of the planner but the commit |

The first three were rejected by argument, and not built. Tracking which connection has carried the version would have put state
into both drivers. Instead a worker whose version has changed since its start prefixes every write to a peer with one frame of 9 bytes,
until its next restart.

`finalize` still waits for a new report of every server. That is policy: the last report of a server that was rolled back a moment ago
names the new release, and finalizing would stop that server. The command took 0.2 s without an upgrade and 1.05 s with one, on three
local servers.

## Testing with one real version

A Cargo feature would compile every crate twice. The test version is instead selected at run time, by a flag that only a debug build has. It
appends a frame to every write to a peer and to the log. At any other version those reach the ordinary decoders, which reject them. So
the tests check the order of the version and the data on every write. They cannot show that a later release gates all of its changes: that
release must test against the binary of this one. The files' envelope and the backup format have no such gate yet, because no version changes them.

## The graceful stop

`bench rolling-restart --mix production --workers 2`, three runs on 32 idle cores, before any change:

| Rate, tx/s | Failed requests | Longest commit gap, ms | Checkout p99, ms |
|--:|--:|--:|--:|
| 25,000, half of the capacity | 0 | 76, 102, 220 | 195 to 311 |
| 50,000 | 15,000 to 22,000 | 212 to 529 | 2,800 to 2,900 |

A stopping server started its 1,365 elections in one turn, and exited 0.1 to 0.3 s later. It now visits 48 replicas every 10 ms. A partition's
stop query follows one pass after its handover, so the server also redirects its requests for that long.

A prototype, which also alternated the successors, took the gaps during the three stops from 31, 104 and 72 ms to 9, 35 and 11 ms, in one run
each at 8,000 tx/s on a busy machine. The gaps between the exit and readiness were 18 to 30 ms before it and 28 to 67 ms with it. Their cause is unknown.

**A wrong guess** was that the simulator would show the stall. It charges CPU time by bytes, so the longest latency only fell from 4.7 to 2.5 ms.
Its test therefore bounds the rate of handovers.

## Rolling restarts at half of the capacity

`bench rolling-restart --mix production --workers 2 --rate 55000`, three runs each on 32 cores. No request failed.

| Build | Longest gap in a stop, ms | In a start, ms | Generator lag p99, ms |
|---|---|---|---|
| `11e86ca2`, with its optimization profile | 21, 10, 43 | 23, 44, 40 | 2.0 to 3.0 |
| A later one without a profile, whose benchmark forks its servers before it measures | 185, 133, 186 | 35, 30, 22 | 0.7 |

The first row's longest gaps, including the time after the last start, were 23, 44 and 54 ms. **A wrong guess** was that the fork of the large generator caused the gap of about 20 ms
in each start. The generator's lag fell, but that gap stayed. The long gaps of the second row were all in the stop of the third server. Their cause is unknown, and the two builds differ in too much to compare them.

The simulator shows such a gap with 256 partitions, 3,000 checkouts a second and a CPU cost of 100 us for each KiB: 131 to 142 ms in each of six seeds, at any of the three servers.
That is the vote timeout of 120 ms and a resend. In one trace the wait began 85 ms after the server's exit, so a home had probably sent a `Prepare` there by an outdated route. **It is not fixed**, and
`rolling_restart_delays_no_checkout_by_a_tenth_of_a_second` is an expected failure.
