# The prefaulting thread blocked workers and exits on busy CPUs

**Found by** a model tester of the platform: workers slept for up to 2.5 s in `madvise`, and an exit took up to 25 s.

**Cause.** The thread had `SCHED_IDLE`. It was preempted while its page fault held a lock of the address space, and as the last thread to exit
it freed that address space with 0.3% of a CPU.

**Fix.** It has the priority of the other threads, and still yields after each 64 KiB.
**Test:** `all_threads_of_a_server_have_one_scheduling_policy`.

**Cost.** While a store grows, the thread competes with the workers for the faults that they would otherwise take. Not measured.
