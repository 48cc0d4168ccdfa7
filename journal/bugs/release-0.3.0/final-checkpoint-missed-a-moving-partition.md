# A partition between two workers could void the final checkpoint

**Found by** a model tester who read the code of the stop. Another then showed it on real processes, in 3 of 5 runs with the servers on one CPU.

**Cause.** A worker passes no partition on once it has handled the start of the stop. The supervisor did not wait for that if a second signal or `--shutdown-timeout-ms` ended the handover. So a delayed worker could
pass a partition to one that had exited. With memory durability the checkpoint then lacked that partition, the server exited with an error, and it lost all of its copies.

**Fix.** The supervisor lets the workers exit only when each has finished the turn in which it began to stop. Mailboxes keep their order, so every partition arrives first.

**Test.** That tester's script, `reproductions/recovery/second_signal_voids_final_checkpoint.py`. It can miss the race, which takes a worker that is descheduled in the turn of such a move. A patched build, in which a worker sleeps for 300 ms and then moves a partition just before it
begins to stop, exited with `the final checkpoint lacks 1 partitions` without the fix, and saved it with the fix.

**Cost.** Not measured. A stop waits for one turn of its slowest worker.
