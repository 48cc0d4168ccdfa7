# A vote took a link that its server knew had failed

**Found by** a model's sweep of the scenarios. `home_leaves_a_deposed_primary_for_replicas_that_it_does_not_watch` paused for 501 to 532 ms, against a bound of 500, at 5 of 30 seed offsets.

**Cause.** Each worker has its own failure detector. A participant whose worker shared no partition with the home answered a relayed `Prepare` directly, although another worker of its server suspected the home. The lost vote cost 180 ms.

**Fix.** A worker that suspects a watched peer tells the other workers. Those that do not watch the peer bypass it until its next pong. The scenario passes at offsets 0 to 30.

**Test.** `worker_bypasses_a_failed_link_that_only_another_worker_has_detected`, which failed before.

**Cost.** Those workers also ping the peer, for up to 10 s. After that they forget it, and a later message can meet the former delay.

**Not tried.** Bypassing the sender of every relayed message, because each cutover relays too.
