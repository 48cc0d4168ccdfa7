# HTTP headers without a body used up the memory budget

**Found by** a model tester of access control. With 2 KB of headers a second, one principal made a server refuse nearly all large requests of the others.
A declared body above the limit also got `100 Continue`, and a retryable error after 60 s.

**Cause.** The gateway charged the declared length before any byte had arrived, and read every refused body to its end.

**Fix.** It charges the bytes as they arrive. A body above the limit is refused at once if its caller has sent `Expect`, and otherwise never with the timeout's error.

**Cost.** A large body can be refused after a part of it has been buffered, and its buffer grows in steps.

**Test.** `declared_body_takes_no_budget_and_is_refused_at_once_above_the_limit`.
