# Behind a slow uplink, a continuous backup never completed its base

**Found by** a model tester of backups. At 22 Mbit/s, 260 MiB were incomplete after 230 s and 599 MiB of traffic.

**Cause.** Up to 64 uploads shared the link, reached the timeout of 30 s together, and started again.

**Fix.** Each upload that fails after 10 s or more halves the number of concurrent ones, and each faster success adds one. A capture that waits for its output now also renews its leases
every 15 s. Otherwise a manifest that takes over a minute would cost a new copy of every busy partition.

**Rejected.** A limit from the measured rate: it reduces a store that limits each connection to a single upload.

**Tests.** `uploads_that_share_a_slow_link_finish`, `paused_capture_keeps_its_lease`.

**Cost.** The first 30 s of such a base are wasted. The servers keep logs, within their budget, for as long as a running backup's output fails. Below 3 Mbit/s one object still exceeds the default timeout.
