# A Go write that followed `<-ctx.Done()` was overwritten by a call with a child context

**Found by** a model tester of the clients. With 64 calls under one parent, 412 of 75,968 acknowledged writes were overwritten.

**Cause.** A context closes its channel before it cancels its children. The woken goroutine's write found `Err() == nil` on the child, and was sent without waiting for the earlier one.

**Fix.** The package also tests the ancestors of each running write's context. It finds them as `context.WithCancel` finds a parent: it asks `Value` for the innermost cancellable context, whose channel
must be the same, and then reads that context's embedded parent by reflection. A detached context, or one with a channel of its own, ends the chain.
[Wrappers and cycles](wrapped-and-cyclic-contexts.md) need more.

**Cost.** One step of reflection for each cancellable ancestor of each write. It depends on the layout of the package `context`, and was tested with Go 1.19. With another layout the chain ends early, and the test fails.

**Test.** `test_write_directly_after_a_cancellation_is_not_overwritten`, whose Go driver delays the end of a child and of a grandchild.
