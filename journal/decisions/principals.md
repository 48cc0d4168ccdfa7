# Principals

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

One module maps each request to its permissions, for both ports.

## Problem

There were three tokens. The storefront needed `read-write.token`, which can overwrite every price, and Prometheus needed
`read-only.token`, which can export every order. The checks were spread over five crates, each next to its handler, and a request
kind without a check was allowed.

## Decision

One module, `stampede_protocol::principal`, maps every request to its permissions in exhaustive matches, so a new kind does not compile
until it has a rule. A worker calls it once, before it passes a client's request to a handler. A direct `Prepare` is checked by the server
that receives it, like an `Execute`, so peers need not know principals. The HTTP gateway calls the same functions.

| Question | Options | Choice |
|---|---|---|
| What a queued request holds | An `Arc` doubles `ClientHandle` and ends its `Copy`. An index into the loaded file changes its meaning at a reload, while requests are queued | A 2-byte index into an append-only table of immutable definitions. Equal definitions share an entry, so only edits use up the 65,536 |
| Changed permissions | Look the principal up for each request, or reconnect | The grant is revoked like that of a removed token, and the client reconnects. There is no second mechanism |
| Granularity | Read and write per table | Not enough: the price and the count share a row, and `add` on any field can lower an integer price. So `add:FIELD` |
| Conditions | Part of the write, or a read | A read: 64 comparisons reveal any integer |
| A lifetime on an `add` | | It needs `write`, because it deletes the row |
| Retained results | Key rows per principal; a proof that the caller knows the operations; or a list of tables in the row | The list. The first breaks a resend by another service, and the digest for the second is in the row itself. The writer supplies the list, which is safe because it has the rows anyway |

A test of the key's row before the read is admitted would race with the commit that inserts it. So a restricted principal's read of a key
runs like a status query: at once, or refused with `conflict` while the key is undecided.

The built-in `read-write` and `admin` principals skip the pass over the operations with one comparison.

## Reloading

Kubernetes replaces a mounted secret without a signal, and by swapping a symbolic link, which a watch on the files misses. A server hashes the
seven small files every two seconds instead. It loads them once two hashes agree, because an editor that truncates a file before it writes would
otherwise revoke every token for an instant. An empty principals file is valid.
