# An interactive transaction sent its commit after its timeout

**Found by** a model tester of the clients. A function that outlasted the timeout ended with `outcome_unknown` on a healthy cluster, and 45 of 50 were written.

**Cause.** Only a retry tested the cutoff. The timeout also began at the first read, so a slow resend could commit after its key had expired.

**Fix.** The timeout counts from the call, and a late commit or record of a failure is not sent: the error is `timeout`. A call that runs until
settled then doubles the timeout of its next request, because a slow function would otherwise never commit.

**Tests.** `test_function_that_outlasts_the_timeout_commits_nothing` failed before the fix. `timeout_grows_until_the_function_fits` covers the resends.

**Cost.** A function that works for longer than the timeout before its first read used to commit, and now needs a longer timeout.

A model tester of the resend loop found the same defect there: a process that was paused in a resend's delay sent it with a timeout of 0 after its key had
expired, and charged twice. Such a write is no longer sent (`test_no_request_is_sent_once_the_timeout_has_passed`).
