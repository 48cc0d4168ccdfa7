# A Go call with a live context was treated as cancelled

Status: superseded by [hidden ancestors](../../decisions/hidden-go-ancestors.md), as far as it calls a case open.

**Found by** a model tester of the clients, in the unreleased [search for a context's ancestors](wrapped-and-cyclic-contexts.md). A context derived from a request object that delegates to a field, as `gin.Context` does.
After a middleware or a pool had replaced that field, a write failed with "the caller cancelled the call" although `ctx.Err()` was nil. A cleared field made another goroutine's write panic.

**Cause.** The chain stored the mutable parent, and trusted its `Err`, which then belonged to an unrelated context.

**Fix.** Where the package `context` links a child to its ancestor, the chain stores that ancestor itself, and does not trust its error. It waits until an ancestor that has ended has cancelled its real children,
and then asks the call's own context. This also replaces the special case for a parent that delegates to its descendant.

**Tests.** `test_write_commits_if_the_parent_of_its_context_delegates_to_a_cancelled_context` fails without the fix. The case `many_siblings` covers the wait.
In Go 1.19, `Err` itself waits. With Go 1.26, a test of the chain alone missed 297 of 300 cancellations without `waitForChildren`, and none with it. Real gin was not run.

**Remains.** If the replacement has ended and hides its owner from `Value`, the chain takes it for a parent whose cancellation is still on its way, and cancels the call. The two cases look the same,
and ignoring the error would let a cancelled write overwrite a later one. The case `reassigned_to_valueless` is an expected failure. The call reports its failure, so no write is lost.
A parent whose field is cleared before the call makes that call panic. From reading, the context's own `cancel` calls that parent too.

**Cost.** The wait relies on the package's mutex, which is not documented. A write beside a cancellation waits for that cancellation to finish.
