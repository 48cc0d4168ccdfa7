# A transaction id executes only with its client's secret

Date: 2027-01-10. Area: transactions. Rule: R11. Status: current.

A client id is the hash of a secret that each write carries, so nobody else can commit under the client's ids.

## Problem

Ids are dense, and feeds show them, so any writer can predict a client's next ids and commit under them. Release 0.3.0
[marked each outcome with its principal](../bugs/release-0.3.0/transaction-id-answered-for-another-request.md), which only puts such a commit in doubt for the
client that issued the id. Another process that asked about a lost request was told `committed`. An operator who asks about the other principal's
transaction sends the same bytes, so no answer was right for both. The commit itself had to be prevented.

## Options

| Option | Why not |
|---|---|
| Unpredictable ids | The outcomes of 512 consecutive ids share one record. Random ids need one each |
| The first principal to use a client id owns it | Each home decides alone, so another principal can be first at a home that the client has not used yet |
| The id holds a hash of the principal's name | The client must learn its name through every kind of connection, and a token that moves to another principal invalidates running requests |
| The id holds the hash of a secret | Chosen. It needs no state in the server, and does not depend on principals |

## Choice

`client` is the SipHash-2-4 of nothing under the secret, and `Execute` ends with the secret. The home answers a wrong one with `Expired`, on which clients of every
release take a new id. The secret is drawn apart from the client's seed, because generated keys and attempt ids reveal that seed's generator.

A sender must not be able to pass a protected id off as one of 0.3.0. Marker bits in `client` would shorten the hash, and would make some random ids of old clients
unusable. So the marker is the sequence number, which starts at 2^27 for a protected id. Old servers treat it as any other number, and ignore the secret.
A confirmation reaches only replies below its own id, so an unprotected id cannot delete those of protected ones.

The marks stay for the ids of 0.3.0 clients, and below cluster version 3. A protected commit has none, and a protected failure has one, so that the same principal can still read its message.

## Cost

A write's request grows by 17 bytes: 9 for the secret, 6 for two sequence numbers, and 2 for fields that are no longer omitted. An id in an intent or a feed grows by
up to 3 bytes. The home computes one hash for each write. In return, a restricted principal's commit no longer logs two marks of about 35 bytes together. These are counted from the formats, not measured.

## Tests

`other_process_of_a_principal_does_not_take_another_commit_for_its_own` was the expected failure, and fails under the mutation `id-executes-without-its-secret`.
`resend_with_the_secret_gets_its_results_whatever_others_have_confirmed` covers replies and a renamed principal. The other tests of `outcomes::owners` run clients without a secret.
