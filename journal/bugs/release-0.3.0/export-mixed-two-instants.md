# With clock skew, an export held a payment without its order

**Found by** a model tester of reads. With one clock 50 ms ahead, 15 of 15 live exports held a payment that began after its missing order was acknowledged.

**Cause.** A capture cut at the lowest resolved timestamp. Timestamps of unrelated commits follow real time only as far as the clocks agree.

**Failed attempt.** The [agreed time](agreed-time.md) alone reduced the skew to the error of a ping. Still 5 of 11 exports were wrong.

**Fix.** A capture ends only at a certified cut (R30), as a strict read does. Its polls make the servers run cuts. Each page lists the recent ones for which its partition passes the checks of such a read, and the capture takes the newest that all partitions list.
Servers keep every fourth cut for two seconds, so that polls at different times find a common one. The tester's script then found 0 of 48.

A cluster can fail to certify for long, as beside a very slow server, and needs its backups most then. So once all partitions have answered for 8 polls without a common cut, or 50 for an export, the capture logged a warning and used the resolved timestamp, as it does with servers of 0.2.0.
That fallback could still give a wrong answer, and [has been replaced](moving-primaries-prevented-cuts.md).

**Tests.** `no_cut_has_a_commit_without_an_earlier_one_of_a_server_whose_clock_is_ahead`, and the unit tests of `CertifiedCuts`.

**Cost.** While a continuous backup or a standby runs, the servers run cuts for about 70 ms twice in each poll interval, which can delay a commit by up to half a period. The last cut is up to half a poll interval older: 100 ms for a standby, and 250 ms for a backup. These follow from the constants, and the effect on throughput is not measured.

## Why `--as-of` cannot do the same

Let servers A and B commit one transaction each, and exchange no message from the first request to the last response. In one run, A's is acknowledged at 12:00:00.000 and B's begins 1 ms later, with correct clocks.
In another, B's is acknowledged first and A's begins 1 ms later, while A's clock is 2 ms behind B's. Message delays can make up for the offset, so both servers see the same inputs at the same local times, and store the same records.
Whatever a restore makes of those records, a time between the two commits is wrong for one of the runs.

Only a message between the commits tells the runs apart. For an arbitrary time, every commit would have to wait for all servers, or wait out a bound on the clocks. So a time stays as exact as the clocks: a server discards its own beyond 10 ms from the median, and `status` reports that.
