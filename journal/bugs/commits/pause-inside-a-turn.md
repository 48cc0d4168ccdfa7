# A pause inside a turn changed lifetimes

**Found by** model testers of histories and of transactions, who stopped servers with `SIGSTOP` under load.

**How it showed.** After a backup had been paused, the next failover advanced the partition's clock by up to the pause. Live rows
vanished, committed keys were `aborted`, and resends committed twice. A paused primary returned rows after their time, and
expired others early.

**Cause.** A turn read the time once, and its sockets afterward. Input that was sent during a stall in between was dated before it was
sent. For a clock reading, that made the backup's lower bound too high, and the highest bound is the one that is kept.

**Fix.** The driver reads the clock after each socket read and each message of another worker, and `Turn::now` follows it. So no use of
that time, present or future, can precede the input that caused it. Timers of partitions and transactions still expire by the start of
the turn, because after a stall the answers that they wait for may be unread. A second time for lifetimes alone was rejected: every new
use would have had to choose correctly.

**Tests.** `clocks::interrupted_turns` has a case for each of the three symptoms, and each fails when `Worker::advance_time` does nothing.
Half of the pauses of the random runs now begin inside a turn.

**Cost.** One clock read for each socket read and mailbox message. It was not measured.
