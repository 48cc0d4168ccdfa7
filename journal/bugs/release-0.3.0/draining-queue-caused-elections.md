# The last queue of an overload caused elections

**Found by** a model's sweep of the scenarios. A load of ten times the network's capacity replaced primaries in about one seed of a hundred, although no server had failed.

**Cause.** The requests that leave before the clients' windows close fill every link, and the queue of the busiest server drains last.

- Its round trip was about a second, but every `Commit` and every inquiry was repeated after at most 200 ms. The copies, their answers and the rounds for those kept the queue level for seconds.
- Two seconds after another peer was prompt again, the server counted as lagging, even if its queue was shrinking. Its followers then took its roles.

**Fix.** A `Commit` or an inquiry is repeated no sooner than the delay of the last pong from its receiver, unless that server is unreachable. A peer does not become lagging
within two seconds after its delay has fallen by a quarter, unless the delay rises again.

| One traced seed | Delay towards that server at 2.5, 3 and 3.5 s | Elections |
|---|---|---|
| Before | 514, 462, 412 ms | Yes |
| Only the later repetitions | 515, 365, 235 ms | Yes, also in 1 of 100 seeds |
| Both | | None, nor in 200 seeds |

**Tests.** `commit_messages_are_not_repeated_while_they_queue` (13 repetitions before, 2 or 3 now), `last_queue_of_an_overload_is_lagging_only_if_it_does_not_drain`, and
`sudden_network_overload_causes_no_election_with_any_seed`, which was an expected failure.

**Cost.** On a congested connection, a `Commit` that is really lost is repeated one round trip later instead of after 200 ms. A server whose delay falls and then stays above 600 ms
keeps its roles for 2 s after each fall by a quarter. Failed servers are detected as before.

**A mistake.** The detector's test first passed without the fix, because its queue of 1.2 s had drained before it could lag. It now starts at 1.6 s. A queue that then stays at 800 ms
falls by a quarter twice, so its bound is 6 s instead of 5.
