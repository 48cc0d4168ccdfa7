# A stored answer covered time before a key loss

**Found by** a model's sweep of the scenarios. At offset 1060 of `outage_after_a_key_loss_leaves_an_aborted_key_aborted`, a transaction that was sent just before a loss of keys was `aborted` instead of `expired`.
That took an earlier query of the same key with a lower age.

**Cause.** The first `aborted` stores the start of its covered period. The partition's clock and that start are both rounded to milliseconds, so it could lie up to 2 ms before the loss.
It also lacked the margin of a thousandth for the rates of the clocks, which the first answer applies.

**Fix.** The first answer and the stored one use the same period, less both margins.

**Test.** `stored_answer_covers_no_time_before_a_key_loss` tries 200 losses, and failed at the ninth.

**Cost.** Transactions of 2 ms more after a loss, or after the creation of a cluster, are `expired`.
