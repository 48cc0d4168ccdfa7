# `backup` replaced a file that appeared while it ran

**Found by** a model tester of recovery: of two overlapping backups to one name, both exited with 0, and one was gone.

**Cause.** The name was tested only at the start.

**Fix.** It is tested again at the end, and a new name is taken by a rename that replaces nothing. An empty file, as from `mktemp`, is still
replaced, and for that case the test and the rename are two system calls. A lock on the empty file was rejected, because `flock FILE backup
--output FILE` would then fail.

The first version failed on file systems that have neither that rename nor hard links, as a model tester of the fix showed. There too, the test
and the rename are two calls.

**Test:** `file_that_appears_during_the_command_is_replaced_only_if_allowed`. **Cost:** none.
