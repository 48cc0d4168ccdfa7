# The manual

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

User pages keep what changes a user's decision. Their details are here, for [transactions](details-transactions.md), [clients](details-clients.md), [the cluster](details-cluster.md), [protocols](details-protocols.md), [testing](details-testing.md), [benchmarks](details-benchmarks.md) and [storage](details-storage.md), with the [changes within 0.1.0](changes-within-0.1.0.md).

**Problem.** The user pages had grown to about 34,000 words, and a design review found that they read like a compressed specification.
Each feature had added its corner cases and tuning constants to the page of its topic, and each effort to shorten the pages had
compressed the sentences instead of removing facts. There was no tutorial, the error codes were listed three times, and half of the
README was a table of known issues.

| Option | Result |
|---|---|
| Compress further | That had caused the problem |
| Keep every fact, in plain sentences | Not tried. Plain sentences are longer, so the pages would have grown |
| Keep what changes a user's decision, and state it once | Chosen. They now have 22,000 words, with a new tutorial (`wc -w`) |

A fact stays in a user page if an application or an operator must act on it, or if it limits a promise. The rest was moved, not
deleted: [transactions](details-transactions.md), [clients and commands](details-clients.md), [placement and budgets](details-cluster.md),
and [storage and recovery](details-storage.md). File layouts are in [Formats](../../docs/formats.md), and measurements in
[What features cost](../../docs/feature-costs.md).
The pages for contributors were shortened in the same way, into the details of the [protocols](details-protocols.md), the [simulator](details-testing.md) and the [benchmarks](details-benchmarks.md).
