# A forked process with a reused process id lost a write

**Found by** a model tester of the clients. A worker got the process id of the dead launcher from which it had inherited its client. Its
insert was acknowledged and never executed.

**Cause.** A fork was detected by the process id alone. The worker continued the launcher's transaction ids, and the home answered with the
outcome of the launcher's write.

**Fix.** A `pthread_atfork` handler counts the forks, so a process differs from all of its ancestors. `os.register_at_fork` would miss the forks
of an embedding program.

**Test.** `test_forked_process_with_a_reused_process_id_gets_its_own_client` fixes what `os.getpid` returns, and checks the count. A real reuse needs
a PID namespace, and passed there.
