# Writes wait behind a Go call whose context hides an ancestor

Date: 2027-01-10. Area: clients. Rule: none. Status: current.

The client still tests the ancestors that it can find. A call with a hidden one becomes a barrier for later writes of its rows.

## Problem

A context closes its channel before it cancels its children, so a goroutine can start a write while the earlier, cancelled call still looks live. The client
[searches for the ancestors](../bugs/release-0.3.0/wrapped-and-cyclic-contexts.md) of each call's context. Behind a custom type that search ends early, and the cancelled write
could overwrite the next one. It also trusted the error of a replaced parent, and so cancelled live calls. And testing 1,000 chains took about 100 us for each conflicting write.

## Options

The aim was one rule without a search. None of these was built, because each fails an existing conformance test by construction.

| Option | Why not |
|---|---|
| Test only the call's own context | The search was added because 412 of 75,968 writes were then overwritten, with the package's own contexts |
| Order every write behind the running writes of its rows | A row takes one write per round trip, so 10,000 concurrent updates that also `set` a field time out. A commit would wait for writes that wait for its reservation. And a call that sends its write just after the cancellation is not running yet, so it is not ordered |
| Wait a fixed time, or one round trip, and then test the own contexts | Safety would depend on the scheduler, for all contexts |
| Keep the search, and order writes only behind a call whose chain is incomplete | Chosen. It is exact where the search was, and only custom contexts pay |

## Choice

A chain is incomplete if it ends at a channel without a known owner, in a cycle, or at a custom pointer type, which may have been changed since its child was created. The error of such a
pointer is no longer trusted. The package passes `is_barrier`, and the library holds later conflicting writes until that call has ended, or their own call does. A commit waits only for barriers
from before its attempt, because later ones may be waiting for its reservations. Additions do not conflict with each other.

The links of the package `context` are now tested by their channels, which takes no mutex. A scan of 1,000 writes with four nested contexts each takes 24 to 31 us instead of 97 to 104 us
(three runs each of a benchmark of `forwardCancellations` alone, Go 1.19, on a busy machine). The rate of commits was not measured again.

## Limits

No client can see a cancellation that has reached nothing it knows. A call with a hidden ancestor that sends its write only after the later write counts as the later one. A parent that forwards `Value` and is
replaced by an unrelated context looks complete, so the manual says to wait for such calls.

## Tests

`test_write_waits_for_an_earlier_one_whose_context_hides_its_parent` fails without `is_barrier`. The case `reassigned_to_valueless` was an expected failure.
