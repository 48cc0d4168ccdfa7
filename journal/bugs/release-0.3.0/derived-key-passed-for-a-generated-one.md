# A key that began with an order id passed for a generated one

**Found by** a model tester of holds and keys (`key_derived_from_order_id_expires`). Two days after an order, the first request under `ORDER_ID-refund` failed with `key_expired`.

**Cause.** The scope of a generated key is the rest of its name, so the suffix only seemed to change the scope.

**Fix.** The random part of a new key ends with the length of its scope, and a name of another length is undated. Its 80 random bits now take 16 digits instead of 20, so the name keeps its length, and 0.2.0, which never looks at that part, still accepts it.
The row of an extended name stays where 0.2.0 puts it, or a resend through an earlier client would commit again. A new prefix was rejected for the same reason.
The first version moved the row if the caller stated a scope, and a query of 0.2.0 then answered `aborted` for a commit (`old_query_of_extended_key_gets_false_aborted`). The second ignored that scope, but 0.2.0 refuses it, and so answered the resend of a commit with `aborted`. So it stays refused.
A name that 0.2.0 has generated states no length, so nothing can tell its extensions from generated keys.

**Tests.** `key_that_extends_an_expired_generated_key_is_undated` and `name_that_extends_a_generated_one_is_not_generated`.

**Cost.** None measured. A generated key is no longer hexadecimal throughout.
