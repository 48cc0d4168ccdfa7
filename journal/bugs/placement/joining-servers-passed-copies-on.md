# Joining servers passed copies to each other

**Found by** a model's sweep of the scenarios: when three servers joined three, `no_primary_moves_twice_when_servers_join` counted 393 and 399 moves at offsets 115 and 120. About 385 are needed.

**Cause.** A partition had copies on two new servers, and its primary had to stay on an old one. So the only possible source for the third new server was one of the two, which was ahead at that moment.
That server was still below its share, and fetched another copy for each that it gave away.

**Fix.** A server that is being filled gives no copy for evenness while it takes part in a move. That only postpones such a move, so it cannot block one for good.

**Test.** `joining_servers_pass_no_copies_to_each_other` tries 40 seeds, and failed at the fourth.

**Failed attempt.** Requiring a gap of a tenth of the even weight: with one of the seeds, the copies were still passed on.
