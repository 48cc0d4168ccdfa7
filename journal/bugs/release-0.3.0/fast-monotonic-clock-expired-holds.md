# A follower with a fast monotonic clock made holds expire early

**Found by** a model tester of clocks. With one follower 5% fast, holds of 4 s expired 0.2 to 0.5 s early after a failover, also under a correct primary.

**Cause.** A follower extrapolates its partition's clock for up to 5 s and allows for 0.1% of drift, and a new primary takes the largest estimate. As a primary, that server would have shortened every lifetime by 5%.

**Fix.** Pongs carry the monotonic time of their sender (R70). If two of them prove that the host is over 0.1% faster than most of its peers, `LifetimeClock` subtracts the upper bound of that error. Lifetimes, estimates and their disk records use that time.
The workers of a server share what they subtract, because partitions move between them. Correcting only the follower's estimate would have left the primary wrong.

The first hold of the tester's script then still expired 7 to 16 ms early. The follower had received its reading before it had measured its rate, and its estimate kept what the clock had gained in between.
So once an error is proven, the clock also subtracts it for the time since the start of that measurement. It stands still meanwhile.

**Tests.** `fast_clock_is_slowed_to_the_rate_of_its_peers`, `fast_clock_returns_what_it_has_gained_before_its_first_measurement` and `one_wrong_peer_and_late_pongs_slow_no_clock`. The simulator has no clocks of different rates.

**Cost and limits.** A new process needs half a second for its first measurement, and more if round trips are long. No clock can know its rate before that, so a row that expires or fails over within that time can be early by the gain so far (`fast_clock_expires_no_row_early_before_its_first_measurement`, an expected failure). Beside a single peer with a slow clock, rows expire late.
