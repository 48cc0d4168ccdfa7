# `backup` and `export` used no proxy

A model tester cut a client off from all copies of a partition. `scan-table` worked, but `backup` and `export` failed, because their streams have
connections of their own, which were always direct.

Once every copy of a partition has failed, a connection attempt now also tries up to eight random servers as proxies, and keeps the first path that answers.

Test: `member_without_a_direct_path_is_reached_through_a_proxy`. Cost: the direct attempts must time out first.
