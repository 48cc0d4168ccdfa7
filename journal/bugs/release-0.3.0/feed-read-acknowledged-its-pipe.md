# `feed read` acknowledged changes that were still in its pipe

**Found by** a model tester of the tutorial's commands. A consumer read one line and failed. The other 199 changes were gone, and `feed read` exited with 0.

**Cause.** The next read acknowledged a page as soon as the kernel's pipe buffer had taken it.

**Fix.** If standard output is a pipe, the command waits until it is empty. If the last reader closes it first, the command fails and acknowledges nothing.
What a consumer has read into its own buffer is beyond the command, and the manual says so.

**Test.** `changes_that_stay_in_a_closed_pipe_are_not_acknowledged`, and the tester's script, which failed before the fix.

**Cost.** Each page waits for its reader, and up to 1 ms more. Processes that share one pipe wait until it is empty of all their lines.
