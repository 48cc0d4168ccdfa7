# A transaction on many partitions took over a second after a failover

A model tester of the core froze one of five servers under transactions of 300 rows, which then took 1.1 s. The home resent only its
first late `Prepare` in each tick, until the isolation after one second restarted the attempt. It now resends all late ones.

Test: `transaction_on_many_partitions_commits_promptly_after_a_failover`, which took 1.007 s before. The resends now come in one burst.
