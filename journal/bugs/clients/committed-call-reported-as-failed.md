# A call that had committed ended with a definite error

**Found by** a model tester of the clients, in three forms. After each, the application paid again.

| How it showed | Cause |
|---|---|
| `transact(until_settled=True)` lost the answer to its commit, and then raised the `TimeoutError` of its function, or the `RuntimeError` of a closed client | The resend loop saw only `StampedeError`, and took most error codes for proof that the key had been read |
| The `transaction_id` of an unknown outcome was `aborted` | It was the id of the last resend. The generated key was only in the message |
| A resend under a committed key failed with `invalid_request` after `try_join!` had dropped a read | [The future owned the state](writes-lost-with-a-read.md), so the key was never read |

**Fix.** A failure states whether it has closed its key. Once a request is in doubt, only such a failure is definite. A transient
error of the function then causes a resend, and any other error becomes `outcome_unknown`. Resending after those too would never end for an
invalid write. The failure has the key as a field, and an id only if exactly one request is in doubt.

**Tests.** `python/tests/test_until_settled.py` and `cluster` `attempts::dropped_read_loses_no_write_and_hides_no_commit` failed before the
fix. The unit tests of `asynchronous/resend.rs` use the new fields.

**Cost.** Rust's `Failure` has two more fields, and `ResendPolicy::handle_error` takes a `Failure`.

**A defect of the first version**, which a model tester of the fix found: after one lost request, a function that always failed transiently was rerun for
up to 12 hours. Python now queries the ids in doubt, and raises the exception once all are aborted
(`test_lasting_transient_exception_ends_the_call_once_its_commit_is_known_to_have_failed`).
