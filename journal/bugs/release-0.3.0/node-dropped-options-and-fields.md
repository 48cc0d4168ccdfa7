# Node dropped conditions, keys and fields, and read a null age as 0

**Found by** a model tester of the clients. A stock of 1 sold twice, `new Money(999)` was stored as `{}`, and `ageMs: null` reported a committed key as `aborted`.

| Cause | Fix |
|---|---|
| A spread and `Object.entries` omit inherited properties, such as the getters of a class | `readOptions` reads the prototype chain, for options, conditions, keys and expiry updates |
| `new Transaction` passed unknown names into the body, whose HTTP options the binding ignored | Both reject them |
| A row was any object that prints as `[object Object]` | Only a plain object is. Private fields cannot be detected, so no other test would be safe |
| `null >= 0` is true | Null means absent, and any other value that is no number is a `TypeError` |

**Cost.** An instance with only public fields must now be written as `{ ...instance }`.

**Tests.** `test_inherited_options_apply_and_misplaced_ones_are_rejected`, `test_object_with_private_fields_is_rejected`, `test_unknown_age_of_a_key_is_not_zero`, `key_in_the_body_of_a_transaction_is_rejected`.
