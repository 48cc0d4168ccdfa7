# A revoked token got `unavailable` behind a cut

A model tester of the clients found this. The client looked for a rejection only on its direct links to a partition's copies, and behind a cut only
proxies and other servers can reject it.

A request that times out without a path now reports the last rejection by a proxy, or by any server while no link was responsive. A successful handshake clears it.

Test: `token_that_the_proxies_reject_is_unauthenticated`, which failed before. The error comes at the timeout, because the direct path may return.
