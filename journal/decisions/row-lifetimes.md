# Row lifetimes across failovers and restarts

Date: 2027-01-08. Area: transactions. Status: current.

A partition's clock survives failovers without a wall clock.

## Problem

A partition's clock ran only on its primary, which logged it after a sixteenth of the time to the next expiry, between 250 ms and 60 s.
The next primary continued from the logged value. A failover so added 220 ms to a lifetime of 2 s, and could add a minute to a longer one.
The aim: never early, and no later than the time without a primary plus 50 ms.

## Options

| Option | Result |
|---|---|
| Wall clocks | Rejected: one clock step expires every stock hold |
| Log the clock every 40 ms | Not built: 4,096 idle partitions would need 100,000 rounds a second |
| A clock in every append | Not built: it enlarges the most frequent message, and does nothing for a power cut |
| **A message every 5 s, and one record per worker every 30 ms** | Chosen |

A follower extrapolates from the last reading with its own monotonic clock, less a thousandth for drift, so its estimate is a lower bound
and the larger of two can be kept. An estimate is valid only for its epoch: a primary that had none restarts from the logged value, behind
the older estimates, and rows that it writes would expire early by those.

The first version failed its test for a paused primary. On resuming, it read its successor's reading nearly 2 s late, and could win the next
election with that estimate. Voters now send their estimates to each candidate, which also covers a lost reading.

## Cost and limits

A server without expiring rows sends and writes nothing new. One that has any syncs its log 33 times a second even when idle.

A new primary falls back to the logged clock if neither it nor a voter has an estimate. Each crash of all copies can add 30 ms and a sync.

## A forced recovery lost the estimate

A model tester saw lifetimes grow by 25 to 28 s across `recover --trust-disks`, after an outage of 9 s. The new primary took the epoch of its last entry from the index
before its barrier. A recovery barrier skips indexes, so it got its own epoch, found no estimate for that, and used the logged clock. It now looks up the entry
before the gap (`forced_recovery_adds_only_the_outage`, which failed before).
