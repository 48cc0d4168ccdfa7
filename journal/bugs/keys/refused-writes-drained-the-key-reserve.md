# Refused writes drained the reserve for keys

A model tester of the limits sent 90,000 keyed inserts to a cluster at its disk limit. All were refused, and afterward so was every
keyed delete and status query, so HTTP clients could not end the limit.

A partition charged its reserve when it evaluated a key's insert. In a direct attempt that happens before the home refuses the
transaction, and the abort returned nothing. The reserve is now charged when the key commits. Deleted rows refill it, so
deletes that free more than their keys take can go on without bound.

Tests: `refused_inserts_leave_the_reserve_to_deletes` and `deletes_that_free_more_than_their_keys_take_never_exhaust_the_reserve`. The keys
of transactions in flight can exceed the reserve.
