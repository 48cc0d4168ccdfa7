# Idempotency keys: true answers, size and cost

Date: 2027-01-08. Area: transactions. Status: current.

`aborted` only where it is proved. A packed table took a key from 181 to 35 bytes per copy.

## When is an absent key `aborted`?

A status query inserted a cancellation if the key's row was absent, and answered `aborted`. A reproduction got that answer for
an acknowledged payment, once after the retention and once after a restore, there even with `age_ms`.

| Option | Result |
|---|---|
| Compare the age with the querying client's retention | The released rule. Wrong after a restore, and whenever the request had a shorter retention |
| Trust a cancellation row that already exists | Wrong: the first query writes that row, and the second would believe it |
| Answer `aborted` without an age while the partition has never lost a key | Correct, but a program would pass every test and change its behavior on the second day of production. Not built |
| The partition reports how far back it has every key | Chosen |

A partition logs the time of its last recovery, and the short retentions in use, one class per power of two and a minute ahead, so
that few keys change the record. Keys with the default retention log nothing. The client asks after it has settled the key, so
a restore in between only shortens the period. One caller's short retention would shorten everyone's period, so a query can state its own.

An absent key is evidence only about its own partition. If `recover --accept-data-loss` loses a home's decision before the key's
partition has applied it, the key's intent aborts, and the key is `aborted` although that commit was acknowledged. A cluster that
imported an export gave the same wrong answer, since exports have no keys.

| Option | Result |
|---|---|
| Limit the period to the age of the partition | Its clock is logged only while it has keys or lifetimes. So the first key of a partition would be `expired` after a failover, when it is needed most |
| Start a new period only on an import into an empty cluster | One test row defeats it |
| Both commands start a new period in every partition | Chosen. An import of JSON Lines that is no export also turns earlier uncommitted keys from `aborted` into `expired` |

## Errors under a key

Leaving the key open after any error of an interactive function looked simplest. But an earlier request under that key can still be in
flight, and would commit after the shopper was told "sold out". So the error closes the key unless it is known to be transient. The row
keeps the released encoding of that error, because a released client cannot decode a new code; the client renames it to `function_failed`.

## Size

A key took 181 resident bytes per copy: a row with its name, and an entry in the expiry index with its name again.

| Option | Bytes | |
|---|---|---|
| The client writes a shorter row under a hash | about 50 without an expiry index, estimated | A released client would not see those keys, and would commit twice |
| Buckets of keys as ordinary records | about 32, estimated | Undo copies a bucket per key, and splits do not commute with a fuzzy image |
| The server packs rows of `$keys` into a table of its own | 35 | Chosen: nothing changes on the wire or in log entries |

An entry has a fingerprint of 80 bits, an expiry time in seconds and the digest: 30 bytes, in sorted buckets of up to 64. There is no expiry
index. A sweep samples 256 keys every 4 s, and continues while over 1 in 32 is overdue. Keys of failed requests remain ordinary rows, with their message.

The `key_memory` example commits rounds of 2 million UUID keys on three servers with memory durability. Resident bytes per new key on one
server, one run each; the first round includes buffers:

| Partitions | Round 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| 16 | 43.0 | 36.7 | 34.7 | 35.3 | 35.1 |
| 4,096 | 57.5 | 37.3 | 34.2 | 31.7 | 34.7 |

The goal was 32. Released clients compare all 16 bytes of the digest. A fingerprint of 64 bits would save two bytes, and by calculation confuse
two keys once in four years of peak load. The table is freed at once when a replica is dropped, one allocation per bucket.

## The extra participant

A key's row must be where its name alone leads: a status query has nothing else, and a changed retry may touch other partitions. So storing
it at the home is unsafe. A hash tag in the name, as in Redis, would move released keys that happen to contain braces. A scope is an
explicit part of the key's identity, and needs no server change: it is the row's partition key, and the name its sort key.

## What keys and TLS cost

`bench flash-sale --workers 2 --rate 400000 --duration 3` at `3afc4ea`, disk durability, three runs on an otherwise idle 32-core machine:

| | Server CPU per transaction, us | Checkout p99, ms |
|---|---|---|
| Plain | 10.0, 11.1, 10.5 | 5.3, 6.2, 5.8 |
| `--idempotency-keys` | 11.2, 12.0, 11.4 | 6.0, 7.1, 5.9 |
| With `--tls` too | 11.8, 13.1, 11.8 | 6.0, 8.6, 6.0 |

Neither was cut further. Half of TLS is AES-GCM, which already uses VAES. The rest is mostly rustls's copies, which only its unbuffered interface avoids.
Most of a key's cost is its participant; the key table is 2% of the profile. Prefetching a whole bucket before an insert saved 14% and 1% in two runs of a model of that table, so it was left out.

At `915d668`, in one run, rounds 2 to 5 of `key_memory` gave 36.2, 34.5, 31.3 and 35.6 bytes per key. The same servers, with two workers and 4,096 partitions, had 102 MB resident when empty, and 1,249, 2,363 and
3,381 MB with 4, 8 and 12 million carts of 200 B. That is 1.41 bytes per row byte in all, and 1.33 for each added row, whose key of about 26 bytes accounts for 0.13.
