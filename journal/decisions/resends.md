# Resending on evidence of a loss

Date: 2027-01-10. Area: commits. Rule: none. Status: current.

A `Commit`, an `Inquire` or a `Prepare` is repeated quickly only after a reset, a suspicion or a change of route, and otherwise after a long, doubling fallback.

## Problem

The retry interval was capped at 200 ms. On 64 shared machines, votes and replication averaged 154 ms, and the servers ignored 49,000 duplicate `Commit`s a second.
Each timeout also suspected a server that the worker did not know, which sent its messages through relays, and probed all three replicas.

## Design

TCP loses nothing on a live connection. At each retry interval, `ClusterView::check_path` tests whether the route has changed or the link has failed since the last send. If so, the message is repeated as before.
Otherwise it waits for 32 times the mean vote latency, and then for its own age, from 50 ms to 1 s.

The silent failure of a server that shares no partition with the sender causes neither signal. So a late message still probes its receiver, but only that one, only if no frame of it has arrived for 100 ms, and without suspecting it first.
The pings of one probe slow down with the number of unanswered probes, and no longer with that of all known servers, which had delayed the second ping by 700 ms among 64 servers.

## Options

| Option | Outcome |
|---|---|
| A fixed fallback of 1 s | Not built. Some losses have no signal, such as the uncommitted decision of a home that is deposed while its server runs. Each would pause a row for a second even on a fast network |
| No probes at all | Not built. A failover needs no broadcast, so nothing else would tell the sender in time |
| Repeating wounds under the same rule | Built and undone. The home's window counts them as its measure of contention, and a lock-bound overload was then not refused within 3 s in two seeds of five, against one with them |

## Results

Twelve simulated servers with 70 ms between them commit 1,000 transactions without a resend or an inquiry.
In the profile of 64 shared machines at a quarter of the transactions, 747 `Commit`s a second were still repeated, while reads that waited for cuts kept the checkout p99 near 1 s.
