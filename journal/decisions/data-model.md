# The encoding of rows and operations

Date: 2027-01-06. Area: transactions. Status: current.

Operations and rows are encoded once and read in place.

## Problem

A transaction's operations are read by the client (to choose a home), the home (to validate, prefetch, split
and execute) and each participant. At a budget of a few microseconds per transaction, none of them can afford
to build a tree of values.

## Choice

Operations are encoded once, by the builder, into the buffer that is sent, and every reader works in place.

- An operation is a record with a 24-bit length, so the share of a participant is a concatenation of slices.
  The table and the partition key are one slice, which is the store's hash key as it stands.
- A row's fields, and an update's changes, are sorted by name. An update is then one merge pass into a scratch
  buffer, and the encoding is canonical: lists and maps compare by their bytes, and the digest under an
  idempotency key does not depend on the order of a JSON object's members.
- Integers are varints. Fixed 8-byte integers would allow an `add` in place, but the log needs a full
  after-image anyway, and every copy of every row would grow. This was reasoned, not measured.
- `add` takes integers only. Float additions do not commute exactly, so escrow could not admit them.
- An overflow or a wrong type in `add` is an `invalid_request`, not a `condition_failed`: a shop treats the
  second as "sold out" and would never notice the bug.

A serde enum per operation was rejected without building it: it cannot be skipped by length, and its
conditions and changes would need either allocation or the same hand-written iterators.

## Instructions

Counted by callgrind on the `core_cost` example, per flash-sale transaction over all three copies.

| Version | Whole core |
|---|--:|
| Readers marked `#[inline]`, iterators from `iter::from_fn` | 35,381 |
| Readers inlined always, with the long varint out of line and taking its input by value; ASCII checked by words; routing decodes keys only | 33,899 |
| Long varints decoded from one word, and an iterator type that is always inlined | 33,766 |

The first guess was that decoding is too cheap to matter. It was not the decoding: `ValueRef::read` and
`Operation::read` were not inlined, so each call stored the input slice and its result in memory. The three
changes of the second row were not counted separately. By function, validation fell from 1,207 to about 600
and `get_field` from 443 to 132 plus its share of the varint decoder. The iterator type of the third row
gained next to nothing; the varints gained 141.
