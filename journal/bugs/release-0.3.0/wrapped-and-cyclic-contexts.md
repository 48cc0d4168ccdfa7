# The search for a Go context's ancestors never ended, or ended too early

Status: superseded by [hidden ancestors](../../decisions/hidden-go-ancestors.md), as far as it calls a case open.

**Found by** a model tester of the clients, in [that search](parent-context-ended-before-its-child.md). With gin's `ContextWithFallback`, a write never returned, and the heap reached 500 MiB in 3 to 6 s.
With a wrapper that takes its values from another context, 90 of 57,920 acknowledged writes were overwritten.

**Cause.** A middleware derives a context from the request object and stores it there, so the parent delegates to its own child. The wrapper hid its parent, because the search used only `Value`.

**Fix.** The search ends at a channel that it has already visited. It omits the delegating parent, whose current target can be a cancelled descendant. If `Value` finds no owner of a channel,
the search continues in an embedded `context.Context` that has the same channel.

**Cost.** Not measured by itself. A write with a cancellable context does one map lookup and one insertion for each ancestor, and inspects up to 64 nested wrappers by reflection wherever `Value` finds no owner.
The ancestors that are now found also lengthen [the scan before a conflicting write](cancellable-writes-took-quadratic-time.md).

**Open: the client cannot always know.** A context can hold its parent in a closure, or be ended by a goroutine, and a replaced parent is no longer referenced. The client then has only the four methods of `context.Context`.
Until the cancellation arrives, they return the same as for a context that nobody cancels, and the application can delay it without bound. The client would have to make every write wait for all running writes of its rows,
including one that waits for an unavailable partition and was never cancelled. Waiting for the call or for its own context avoids the overwrite.

**Tests.** `test_write_commits_if_the_parent_of_its_context_delegates_to_a_descendant`, and `test_write_is_not_sent_after_an_ancestor_of_its_wrapped_context_has_ended`, whose case `opaque` is an expected failure.
