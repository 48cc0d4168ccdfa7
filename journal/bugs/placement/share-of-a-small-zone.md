# A new server in the smallest zone did not receive its share

**Found by** a model tester of the core. With zones of 4, 4 and 1 servers, a second server in the third zone stopped at 78 of 256 copies.

**Cause.** Evenness filled a server up to the mean of the cluster, although the zone rule fixes each zone's total.

**Fix.** Each server's target is the even share under the zone limit: the largest zones are capped first, and the others divide the rest.

**Test.** `servers_of_a_small_zone_share_its_copies`, which had 44 and 20 copies before. No cost was measured.
