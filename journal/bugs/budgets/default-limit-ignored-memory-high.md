# The default memory limit ignored `memory.high`

**Found by** a model tester, as a lead. It was confirmed in the code, and not run in a control group.

**Cause.** Only `memory.max` was read. Above `memory.high` (systemd's `MemoryHigh`) the kernel throttles a process that has nothing to reclaim,
so a server would stall before it refused any write.

**Fix.** The default is 80% of the lowest of both files, in the server's control group and its ancestors.

**Test:** `cgroup_limit_is_the_lowest_of_memory_max_and_memory_high`.

**Cost.** A server under `memory.high` holds less by default.
