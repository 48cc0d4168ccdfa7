# A follower with a fast monotonic clock made holds expire early

**Found by** a model tester of clocks. With one follower 5% fast, holds of 4 s expired 0.2 to 0.5 s early after a failover, also under a correct primary.

**Cause.** A follower extrapolates its partition's clock for up to 5 s and allows for 0.1% of drift, and a new primary takes the largest estimate. As a primary, that server would have shortened every lifetime by 5%.

**Fix.** Pongs carry the monotonic time of their sender (R70). If two of them prove that the host is over 0.1% faster than most of its peers, `LifetimeClock` subtracts the upper bound of that error. Lifetimes, estimates and their disk records use that time.
The workers of a server share what they subtract, because partitions move between them. Correcting only the follower's estimate would have left the primary wrong.

**Tests.** `fast_clock_is_slowed_to_the_rate_of_its_peers` and `one_wrong_peer_and_late_pongs_slow_no_clock`. In four of six later runs of the tester's script, the first hold still expired 7 to 16 ms early. That was not traced, and the bug stays open. The simulator has no clocks of different rates.

**Cost and limits.** A new process needs half a second for its first measurement, and more if round trips are long. Beside a single peer with a slow clock, rows expire late.
