# A panic on the reads of a stale attempt reached the caller

**Found by** a model tester of the clients. In Go, 329 to 351 of 500 calls panicked on a state that never existed. Rust had the same fault.

**Cause.** A panic released the attempt without validating its reads.

**Fix.** It aborts the attempt like a transient error, so the key stays open as before. The panic continues only if the function's error would be reported. Go decides that in a deferred function, which keeps the original stack.

**Cost.** A panic takes one validation longer. Rust's panic hook still prints the message of a stale attempt, and `panic = "abort"` still ends the process.

**Test.** `test_crash_of_a_function_on_stale_reads_repeats_it`.
