# Commands of another release failed without naming the cause

**Found by** model testers of upgrades. `backup`, `export`, `restore`, `feed create` and `feed delete` reported an "unexpected response" or a malformed
request if the servers had another release.

**Cause.** Fixes changed their requests, and the handshake has no release number, because the protocol of applications did not change.

**Fix.** These commands send a request that earlier servers cannot decode, and turn its refusal into a message with the remedy. A server that cannot decode a
request, or gets a feed request without a fencing token that it must refuse, names another release as the possible cause.

**Tests.** `backup::other_releases`. **Cost:** one more request for each command.
