# The client sends the `Prepare`s

Date: 2027-01-08. Area: transactions. Status: current.

The client sends the `Prepare`s: the median on 64 machines fell from 41 to between 35 and 38 ms.

**Problem.** A checkout took eight hops. The second only passed operations from the home to the participants, and it was
work for the worker of the hottest row. Between machines a hop took about 4 ms.

Latencies are the checkout p50 and p99 of `flash-sale`, in milliseconds.

## Design (R16, `42665ff`)

The home still decides, so the hottest row still holds no intent. What is new is that votes can precede the attempt. A home
that has told a participant to abort must never start that attempt later, whatever arrives late or twice.

| Question | Choice | Rejected |
|---|---|---|
| How does a home remember closed attempts? | One sequence number for each client and worker. A client's requests arrive in order, and one that does not merely takes the old path | A bitmap for each client and home, which is a cache miss per checkout. Ids that the home issues in advance do not reach a new client |
| What is a token for? | One primary of one partition on one worker | One for a worker: a partition can leave, have an attempt aborted elsewhere, and return |
| How does a client get tokens? | From each server when it connects | The routing table: tokens would pass through the planner, and a client without connections to the participants gains nothing from them. A new client's third transaction is direct |
| What if a `Prepare` differs from its `Execute`? | The vote has a digest of the operations, and the home aborts | Trusting the client, whose bug would commit a part of a transaction |
| What bounds the `Prepare`s, which no home has admitted? | A worker with a backlog returns them, and the client pauses for a second | Queueing them, during which their other intents would block rows |
| Reads of several partitions | Direct, but they restart at their first wait | Letting them wait: each partition computes a reader's order itself, so wound-wait could miss a deadlock |

## Measured by itself

`--no-direct-attempts` switches it off in `bench` and in `sale_latency`, so both columns are the same servers.

| | Home prepares | Client prepares |
|---|---|---|
| Simulator, 4 servers, 25,000 tx/s, one seed | 21.8, 29.9 | 18.5, 25.6 |
| Simulator, 16 servers, 100,000 tx/s, one seed | 30.5, 46.8 | 26.5, 45.2 |
| 64 machines, 400,000 tx/s, without [forwarded outputs](forwarded-outputs.md) | 41, 86 | 35 to 38, 78 to 91 |
| The same with forwarded outputs | 40, 74 | 31, 62 to 71 |

One idle machine at `45b0044`, three servers of two workers, three alternating runs of 4 s, every audit passed:

| Load | Home prepares: p50 | CPU, us per tx | Client prepares: p50 | CPU, us per tx |
|---|---|---|---|---|
| 400,000 tx/s, disk | 4.64 to 4.83 | 10.9 to 11.0 | 4.29 to 4.58 | 10.5 to 11.4 |
| The same with `--min-turn-us 250` | 4.99 to 5.25 | 10.0 to 10.9 | 4.61 to 4.83 | 10.0 to 10.9 |
| 400,000 tx/s, memory | 2.69 to 2.75 | 9.2 to 9.6 | 2.33 to 2.45 | 8.9 to 9.7 |
| 20,000 tx/s, disk | 1.88 to 2.02 | 158 to 166 | 1.81 to 2.08 | 159 to 169 |
| 60,000 tx/s from 1,024 clients | 2.50 to 2.62 | 78 to 81 | 2.61 to 2.83 | 75 to 76 |

Under load it saves 8 to 12% of the latency for the same CPU time. At equal latency, with the longer turn, the median CPU
time is 10.8 against 10.9 us, which is within the noise. A lightly loaded machine gains nothing, and clients that do not pipeline lose about 0.1 ms.

## Instructions

The first version added about 3,500 instructions to a checkout: a second validation, two digests, ids of 20 varint bytes, and
lookups where the id had named a slot. `a735a86` validates once, shortens the digest and looks routes up late. Together that took
an incremental build from 52,144 to 50,961, so **about two thirds of the addition remain**.

Not built: cumulative acknowledgements on votes. With 4,096 partitions on 256 workers, a worker would get a vote from a given partition about every six
seconds. An acknowledgement that skips its partition's flush was estimated at 700 instructions.

## Wrong guesses

- **A dead home made a retry wait for itself.** The client had left intents for a home that never ran the attempt. The new primary's
  `Prepare`s queued behind them, it took the participants for unavailable, and prepared them one after another. Beside a slow server the gap
  was 1.1 to 1.3 s on 12 of 12 seeds. A resend now names its attempt, which the new primary aborts at once, and isolates nobody for a second.
- **Returning a misrouted `Prepare` to the home** cost a hop more than the old path during a migration. The server now relays it.
- **The home aborted any id that an `Execute` named.** One without a token could be a future attempt of the home, and so half-apply
  another client's transaction. A review found this, not the simulator, whose clients send only valid ids (`4d50e82`).
- **Fixed-width ids in every record** took the goodput of overloaded simulated disks below 85% of their capacity. Only direct ids have that form now.
  A fixed width in the id's derived codec, from `42665ff`, made the decisions of format 3 unreadable, until `1c0d889`.

## Tried and removed: a `Commit` that waits for a packet (`440cb0e`)

A vote said whether work had waited in its partition during the last 250 ms. If not, the `Commit` could wait up to 25 ms for a packet to share,
and the first waiter made the participant ask for it.

| Simulator | Never deferred | Deferred | Deferred, never asked for |
|---|---|---|---|
| 16 servers, 100,000 tx/s, two seeds, before forwarded outputs: p50 | 25.7, 25.8 | 25.6, 25.9 | 25.7, 26.1 |
| 64 servers, 400,000 tx/s, three seeds: p50 | **35.1 to 39.0** | 41.2 to 41.9 | 39.6 to 42.0 |
| The same: p99 | **58 to 64** | 65 to 67 | 64 to 68 |
| The same: packets per transaction | 2.0 | 2.0 | 2.0 |

It landed on one run of 64 simulated servers with 7% fewer packets, in which the network model of that day failed 8,000 requests. On the
recalibrated model it saves no packet and costs a tenth of the latency. The send policy already fixes the number of packets; why
the latency rises was not traced. It was not measured by itself on real machines. `f16e03f` removes it.
