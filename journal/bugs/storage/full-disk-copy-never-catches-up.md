# A copy on a full file system never catches up

**Found by** a model tester of the storage. A restarted server with one partition of 63 MiB and a log of 288 MiB stayed unready without any load, until space was freed.

**Cause.** A fetch was cancelled where entries stop: at the space for one checkpoint and a margin of up to a quarter of the log. The checkpoint of the outdated copy then began late in a segment, which stayed in
the log. What remained was less than one image, so each later fetch ended at the same point.

**Fix.** A fetch may use half of the margin that is meant for turns in progress, because entries have stopped by then. The allocated files then hold that segment, two checkpoints and an image of the same size.

**Rejected.** Counting the fetched bytes as the cycle's checkpoint. If the source failed late, no space would be left for the checkpoint of the outdated copy.

**Test.** `reserve_holds_a_fetched_image_and_the_checkpoint_after_its_failure`. Scenarios with the same proportions did not show the bug in the simulator.

**Cost.** Writes can wait for up to one more segment of a fetch.

**Open.** The reserve follows the data of the outdated copy. An image that has grown well beyond it still needs free space. So can one beside uncommitted entries of that copy, which count four times
(`reserve_holds_a_fetched_image_beside_uncommitted_entries`, an expected failure). After twelve crashes under load, 1 of 99 clusters stayed unready for 30 s. That this was its cause is inferred, not traced.
