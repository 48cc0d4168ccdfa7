# Validation refuses a condition that cannot hold

Date: 2027-01-10. Area: transactions. Rule: R42. Status: current.

Whether a condition is valid depends only on the request, never on the rows.

## Problem

Two mistakes of an application looked like ordinary failures. `lte` with a map, such as a mistyped placeholder, was false for every row, and was reported under the label
`sold_out`. A condition on a field that the transaction had set to a placeholder was refused during evaluation, by the server and again by the client's diagnosis.
The two [evaluated a `first_of` differently](../bugs/release-0.3.0/invalid-choice-reruns-until-its-timeout.md), so `transact` ran about 6,000 attempts and failed with `conflict`.

## Choice

Validation refuses both. The test for placeholders left both evaluators, and so the path of every condition.

Making the two evaluators agree would have taken two lines. It was rejected because the transaction would then be valid while one warehouse is sold out, and invalid otherwise.

The new check follows the placeholders through later writes, so a field that is set again can be tested. A `first_of` counts as writing and testing all of its rows, which refuses
some transactions that used to commit for some choices. The check runs only if a condition on a field follows the first placeholder, and its work is bounded.

Its message does not start with the operation's name. A client takes such a message for the state of a row, and would try to confirm it.

A field of another type than the operand, such as stock that was stored as `"3"`, remains `condition_failed`, because programs compare optional fields that hold null. The message names both types.

## Tests

`condition_on_a_placeholder_is_invalid_whatever_the_rows_hold`, `comparison_that_can_never_be_true_is_invalid`, `false_comparison_names_both_types_if_they_differ`, and the script
`condition_on_placeholder_reruns_until_timeout.py`, which was the expected failure.
