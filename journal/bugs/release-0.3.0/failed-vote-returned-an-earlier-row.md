# An error with a label and `return_on_failure` showed half of another transaction

**Found by** a model tester of the commit protocol, without any fault, in 8 to 12 of 2,000 trials. A payment debited a wallet and marked an
order as paid. A concurrent transaction passed its check of the paid order, failed on the wallet, and returned the balance from before the payment.

**Cause.** A participant copied the row into its failed vote (R44), and its intent only guarded the false condition. Additions went on, and
the home tested the earlier operations after them.

**Fix.** The intent of a failed vote holds a read lock on each row in its error. If that lock is not free, the vote has no rows, and the client
reads them together with those of the earlier operations, as it already did beside pending additions.

**What failed.** The first fix took the read lock whenever no intent held the row, and wounded the intent if an older transaction waited. The
repeated `Prepare` then passed the same waiter again, until a timeout. The random baskets of `holds::serial_replay` found that at once. The lock now queues like any other.

**Test.** `row_in_a_failed_vote_stays_unchanged_until_the_home_has_tested_its_operations`, which failed before the fix.

**Cost.** Additions to that row wait for one round trip between the participant and the home. Not measured.
