# Commit by votes

Date: 2027-01-08. Area: transactions. Status: current.

Three hops. The prototype has a 30 to 55% lower median, but no failure handling.

**Problem.** With direct attempts and forwarded outputs, a checkout takes five hops and two syncs in a row, because the home
decides last. If every partition logs an intent and votes to the client, it takes three hops and one sync. The price is an intent on
the hottest row for each of its checkouts. [Commit protocol](commit-protocol.md) rejected that on paper.

**Result.** The prototype has the lower median on every load below, by about 30 to 55%. It is not in the product, because it handles no failure,
and a safe version replaces R8 to R11. That work is not started. The prototype is `0b2dc98`, and `4bc7690` removes it. Its first
commit, `9eeca54`, does not compile.

## The prototype

With `STAMPEDE_COMMIT_BY_VOTES=1`, the client prepares every partition of a write, counts the votes, yields to wounds and sends the `Commit`s.
Backups forward the votes. It logs no outcome, no decision and no list of participants, and nothing is acknowledged, so its figures are a lower bound.

`sale_latency`, balancer paused, one seed. The figures are the checkout p50 and p99, and the p99 of reads and cart writes together, in milliseconds.

| Servers, tx/s | Keys | Home decides | Votes |
|---|---|---|---|
| 16, 100,000 | uniform | 21.5, 30.6; 19.5 | 12.6, 18.2; 16.8 |
| 16, 100,000 | Zipf 0.99 | 21.4, 31.3; 31.9 | 12.9, 24.7; **38.9** |
| 16, 400,000, an earlier network model | uniform | 28.0, 53.7; 38.7 | 13.1, 20.1; 19.2 |
| The same | Zipf 0.99 | 32.4, 64.2; 57.7 | 14.3, 34.2; 44.6 |
| 64, 400,000 | uniform | 34.4, 50.3; 35.9 | 20.1, 31.0; 30.7 |
| 64, 400,000 | Zipf 0.99 | 38.6, 64.3; 69.1 | 25.2, **311; 337** |

One busy machine, three servers of two workers with disk durability, 200,000 tx/s, three alternating runs of 2 s, every audit passed. The p99 was too noisy to compare.

| Keys | Measure | Home decides | Votes |
|---|---|---|---|
| uniform | Checkout p50, ms | 4.2 to 4.8 | 2.9 to 3.1 |
| | Read p50, ms | 1.7 to 1.9 | 1.9 to 2.1 |
| | CPU, us per tx | 18.2 to 18.5 | 17.0 to 17.2 |
| Zipf 0.99 | Checkout p50, ms | 4.0 to 4.7 | 2.9 to 3.0 |
| | Read p50, ms | 1.9 to 2.3 | 2.2 to 2.4 |
| | CPU, us per tx | 18.5 to 18.8 | 16.5 to 17.3 |

It was not run on separate machines. The column of the home had a [deferred `Commit`](direct-attempts.md), which cost it about 4 ms on 64 servers.

## Wrong guesses

- **That intents on the hottest row would cancel the gain.** Its readers do wait longer, but less than the checkouts save.
- **That it collapses on 64 servers under skew.** It did, with 75,000 failures. But 32 primaries had moved in that run, the prototype loses
  their `Commit`s, and one such intent blocks the readers of its row for good. Two series on one machine hung as well. The runs of votes on 64
  servers, and with uniform keys on one machine, therefore had a further unsafe change: an intent commits by itself after 500 ms. About 60 requests still failed,
  and the tail in bold includes the waits for 871 such intents. So **the tail under skew on 64 servers is unknown**.

## What a safe version needs

A transaction has committed once every intent is durable, whether or not any server knows it. So no partition may abort alone after its vote.

| Today | With votes |
|---|---|
| The home aborts an attempt whose participant is silent, which frees its other rows (R8) | Those rows stay locked until that participant answers, or the client promises not to count its vote. If both are gone, readers of the hottest row wait for an unrelated partition |
| A wound takes one message to the home | The same promise, or a durable refusal by a participant that has not voted |
| A late `Prepare` makes an intent that no decision lists (R9) | It could complete the set. Each participant needs closed attempts and a token, as a home has under R16 |
| A participant asks the home (R10) | The home's intent lists the participants, and recovery asks them all. A resolved intent must stay known until every other one is resolved |
| The outcome is logged with the writes, and a status query logs "aborted" (R11) | The home's intent reserves the id, and a status query runs recovery. Stored results need every vote |
| A backup settles its intents by the decisions in the cut | An acknowledged commit may have no decision yet, so backup, restore and export must count votes |

The home's decision would remain for retries, contended rows and released clients, so the product would have two commit protocols.
The first steps are a randomized model of these rules, and a run of the prototype on separate machines.
