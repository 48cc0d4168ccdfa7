# A read-only token disabled table exports for good

**Found by** a model tester of the limits. One request logged the highest marker that readers may use.

**Fix.** The readers' limit rises with each client generation, so a reader that logs the highest one delays other readers' exports by at most
a minute after its last request. A reader may also log the successor of a partition's marker, so one backup repairs a cluster that is
already above the limit.

Limiting only the step was rejected: after an interrupted export of c14ded4, the markers of two partitions can differ by 10^18.

**Test:** `reader_cannot_exhaust_the_markers`. **Cost:** none.
