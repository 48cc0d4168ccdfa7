# A read-only token disabled table exports for good

**Found by** a model tester of the limits. One request logged the highest marker that readers may use.

A first fix let the readers' limit rise with each client generation, and let a reader log the successor of a partition's marker. A model tester of that
fix then delayed exports by a minute with two requests: one partition was above the limit, and the others refused to follow it.

| A reader could | Fix |
|---|---|
| Put one partition above the limit | `SendMarker` has that partition pass its marker to another, as any commit message does. The successor is then allowed there too |
| Supersede the marker of every cut, also of a backup | A stream ends at its first marker that is at least as high. That cut is consistent too, because markers only rise and every message carries one |
| Occupy the four table streams of each copy | A higher token's stream replaces the newest one of the lowest token. Holders of the same token still share them |

Limiting only the step was rejected: after an interrupted export of c14ded4, the markers of two partitions can differ by 10^18.

**Tests:** `backup::markers` (processes). **Cost:** two more requests for each partition while a marker is above the limit. Four table exports
of a higher token make a concurrent one of a lower token copy partitions again.
