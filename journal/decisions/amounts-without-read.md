# Additions without `read` have bounded amounts

Date: 2027-01-10. Area: security. Rule: none. Status: current.

A principal that may not read a table adds at most 2^32 to it in one transaction, so it cannot probe a value by overflows.

## Problem

Adding *x* and then -*x* in one transaction changes nothing, and fails exactly if the field exceeds 2^63 - 1 - *x*. So 63 transactions found any value, without a trace in the data.

## Options

| Option | Why not |
|---|---|
| Drop or saturate an addition that overflows | A commit would then lose a write |
| Demand `read` for every addition | `add:FIELD` exists for services that must not read |
| Bound each amount | One transaction repeats it 4,096 times, and an `on_expire` can move the value without an error |
| Bound the sum of the magnitudes in a transaction, those of `on_expire` included | Chosen |

The bound also applies to `write` without `read`, which could probe in the same way. With 2^32, moving an ordinary value to an overflow takes 2^31 commits on one row, and leaves
the field visibly wrong meanwhile. A principal that may add can always damage a field in that way. A value within 2^32 of the end of the range can still be probed.

## Test

`principal_that_only_adds_cannot_find_the_value_of_a_field` was the expected failure.
