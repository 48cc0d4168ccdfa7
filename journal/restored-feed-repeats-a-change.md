# A restored feed repeats a change under a new position (open)

**Found in** the manual, by the model that listed the promises. A consumer that outlives a restore may receive a transaction twice, and
its `position` does not identify the repeat.

**Cause.** The transaction was decided before the cut, and a participant applied it afterward. The source gave the change a position that
the backup does not hold, so the restore gives it one above all of the source's.

**Why it is open.** No position that follows from the cut is right. After one cut, the source may apply the transaction before or after
another write, and a consumer may stop after the first of the two. The backup and the consumer's last position are the same in both cases,
but the change is a repeat in only one. A lower position would lose it in the other, so the repeat is the safe choice.

A fix must extend the backup: follow each log beyond its marker until those intents are applied, store their positions, and let a queue
skip the sequence numbers in between. That changes both stored formats, and was not built.

**Test.** `transaction_in_flight_at_the_cut_keeps_its_position` (simulator), which is expected to fail.
