# `backup` replaced a file that appeared while it ran

**Found by** a model tester of recovery: of two overlapping backups to one name, both exited with 0, and one was gone.

**Cause.** The name was tested only at the start.

**Fix.** It is tested again at the end, and a new name is taken by a rename that replaces nothing. An empty file, as from `mktemp`, is still
replaced, and for that case the test and the rename are two system calls. A lock on the empty file was rejected, because `flock FILE backup
--output FILE` would then fail.

**Test:** `file_that_appears_during_the_command_is_replaced_only_if_allowed`. **Cost:** none.
