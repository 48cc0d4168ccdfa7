# Cancelled `transact` calls blocked a hot row

**Found by** a model tester of the clients. After 55 interactive checkouts of one row were cancelled, another client failed with `conflict` after 4.75 s.

**Cause.** Nothing released the reservation of a transaction that its caller had dropped. Each was granted in turn, and held until it expired.

**Fix.** The transaction's task releases it once the last handle is gone.

**Test.** `machine` `discarded_transaction_releases_its_reservation`.
