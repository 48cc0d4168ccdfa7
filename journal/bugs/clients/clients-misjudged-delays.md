# Clients misjudged the cause of a delay

**Found by** a model's sweep of the scenarios with `STAMPEDE_SEED_OFFSET`. All four scenarios below now pass at offsets 0 to 30.

## A queue counted as a long path

`goodput_holds_after_a_sudden_load_of_ten_times_the_network_capacity` kept 83% of the capacity at offset 1. The failovers of its first burst were not the cause.
One server's queue stayed near 150 ms for a round, the same in which the requests in flight first fell to their limit. All three clients concluded that the limit did not help,
and raised it, one from 10 to 231. The queue then reached 650 ms and lasted for five more seconds.

A target now rises only after a round that began within twice the limit. Goodput rose from 1,669 to 2,018 a second. The cost is one more round under a low limit when a path becomes long.
`goodput_holds_when_one_server_drains_a_sudden_load_slowly` has that seed. Raising the limit by less gave only 1,759.

## A path counted as a queue

In `busy_worker_allows_for_the_network_delay_in_its_limit` at offset 2, one late round started a limit. The path's 40 ms are also the window's target,
so the limit fell from 18 to 8 in two seconds without any queue. A round trip within an eighth of the shortest one now raises the target at once, and doubles the limit.
`limit_ends_soon_on_a_path_that_is_as_long_as_the_target` failed before.

With no request window at all, the scenario still failed at offset 2. Half of its two seconds were the start, in which the server's limit has not settled,
and the gain varied from 2 to 25% by seed. A second scenario runs for eight, with the same load and bound of 10%. Its gain is 16 to 22%, so it is the looser one and does not replace the first.

## Lock waits counted as queued packets

In `reads_among_equal_additions_are_linearizable_and_delay_none` at offset 14, the client held a read for 4 ms. Its send policy estimates the network's queue
from the lower quartile of the response times, and most of this client's requests waited for a lock. The estimate is now at most the longest recent round trip of a ping.
That costs up to ten more pings a second, on a client with over 1,000 writes a second and late responses.
The scenario now includes that seed, and `slow_responses_delay_output_only_if_pongs_are_slow_too` failed before.

## A wrong precondition

At offset 9 of `overload_with_a_migration_causes_refusals_but_no_election`, a backup won one partition's first election, and the test paused the balancer before it returned the role.
One server so had two of the four primaries, and the assumed capacity did not exist. Direct attempts made no difference. The test now waits for the planned placement.
