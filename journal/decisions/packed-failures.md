# Failed keys are packed, and share their error

Date: 2027-01-10. Area: keys. Rule: R34. Status: current.

The key of a failed request takes 43 bytes instead of 262, because equal errors are stored once in each partition.

## The problem

Most requests of a flash sale end as "sold out", and a client records each such failure under its idempotency key. Only commits were
packed. A failure was a full row with its name, digest, message and label, and an entry in the expiry index: 301 B per copy in a stress
run, against the 35 B in the manual. At 80,000 attempts a second that is 260 GB an hour over all copies.

## Options

| Option | Verdict |
|---|---|
| Store only a code and an operation index, and let the client rebuild the message | Not built. Clients of 0.3.0 read the message and the label from the row, so their resends would report another failure. A status query has no operations to rebuild it from |
| A second packed record with the error's id | Not built. It takes 72 B, and the sweep could delete it first, which would make the key read as a commit |
| Put the id in place of the expiry time | Not built. The shared error must then hold the time, and a reused id would revive an expired key |
| Four more bytes in every packed key | Not built. Each commit would pay 11% more |
| **A second array of 34-byte keys in each segment, under the same hash index** | Chosen. Commits keep their size, and a lookup takes the same cache misses |

The server splits the row that any client sends into the digest and the other fields. Those form a *template*: an ordinary expiring
row of `$keys` whose address no request may use, named by a 32-bit hash of the fields. The primary compares the stored template with the
new fields, and keeps a full row if they differ, so a collision costs only memory. It extends the template in steps of a 32nd of the key's lifetime.
A read joins the two again, so a resend gets the same bytes as before, including the rows of `return_on_failure`.

## Measurements

Three servers and 4 partitions, 24,000 keyed failures over HTTP for each line. The figure is the growth of `data_bytes` on one server for each
attempt. That metric counts a packed key by a constant, 41 B for a failure, and the resident memory was too noisy at this size to confirm it.

| Items that are sold out | 0.3.0 | Packed |
|---|--:|--:|
| 1 | 262 B | 43 B |
| 1,000, so six attempts for each template | 266 B | 73 B |
| A different one in each attempt | 267 B | 216 B |

I expected distinct errors to cost more than before, and planned a rule that packs only the second equal failure. They cost less, because a template
holds neither the name nor the digest, so there is no such rule. With one item, the server sent 96 B for each attempt instead of 168.

## What remains

Each failure is still a second transaction and a replicated write. The home could record it in the first one, but only if it holds the key's row.

A restore refuses an empty cluster that has acknowledged commits, and does not count the transactions that recorded failures. Packed keys have no version, so it now dates
them by their template. An old failure with a recent template can therefore hide a commit that has left no row.

The record needs cluster version 3. A restore and a standby at version 2 refuse it, because a server that is rolled back would drop it.
