# After a clock step, the last archive file had the older row

**Found by** a model tester of the connectors.

**Cause.** A file's number was the maximum of the wall clock and the names still in the directory, and finished files may be moved away.

**Fix.** The directory stores the last number in `.last-number`, before the file appears. Two directories share no state, so only `version`
orders rows between them.

**Test:** `names_increase_after_the_clock_steps_back_and_the_files_are_moved`. **Cost:** two more syncs per file.
