# Stale reads

Date: 2027-01-09. Area: transactions. Status: superseded by [reads of hot rows](reads-of-hot-rows.md), as far as a stale read waits.

A backup answers a read of one partition, and keeps a history only of the busy rows that are read.

## Problem

Every read of a product page needed a round of replication, and the worker that also runs the checkouts of that product. A backup's committed state is not enough for a prefix of timestamp order:
an addition can be applied while one with a lower timestamp is pending. On the rows that matter, some addition is always pending.

## Options

| Option | Result |
|---|---|
| Primaries send resolved timestamps, and backups keep the row history | Any copy could then serve a share of any read. But every write would pay for the history three times, with or without stale reads. Not built |
| A cache of snapshot reads on each server | Needs the primary, and a coordinator on a backup. Not built |
| The backup redirects every read of a busy row | Sends exactly the hot rows to the primary, with one more hop. Not built |
| **The backup records the additions to the busy rows that are read** | Chosen. Other partitions pay one comparison per write |

A backup reads at the vote of the oldest pending write of the rows, and subtracts the additions above it. The first read of a busy row starts the recording and goes to the primary.
A read of several partitions goes to the primaries, in one pass instead of a snapshot's two.

A backup learns of a commit with the next round, which an idle primary sends after 500 ms. So one whose last entries are 20 ms old and uncommitted redirects the read, whose round then tells it.
A copy without a live primary answers only a client that has found no primary either. So a server that is cut off does not keep serving old rows to clients that can reach the others.

## Checks

`reads::stale`, and two mutations. Half of the random simulations' snapshot reads became stale ones. The checker requires each to be a prefix of timestamp order, without real-time edges.
