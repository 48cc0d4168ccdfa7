# The servers committed after a Go context's deadline

**Found by** a model tester of the clients. Large transactions committed up to 140 ms late.

**Cause.** The package wrote the remaining time before it encoded the operations, and the library counted it from the submission.

**Fix.** The message holds the deadline as a Unix time, and `Call::limit_deadline` applies it. Writing the duration after the encoding would have left the same fault for a paused goroutine.
Go does not expose its monotonic clock, so the package converts the deadline to the wall clock when the call starts.

**Cost.** A step of the wall clock during the encoding changes the timeout by that step. The context still cancels the call on time.

**Test.** `write_is_not_sent_after_the_deadline_of_its_caller`.
