# Two fast clocks among five were a majority

**Found by** a model tester of the upgrade, in the unreleased rule R70 ([agreed time](agreed-time.md)). Two of five clocks were 120 ms ahead, and one correct server restarted.
Commit times then led by 119 ms for good, and `export --as-of` omitted 20 to 53 acknowledged orders. It also happened in 3 of 18 creations of such a cluster.

**Cause.** A worker sampled only the servers with which it shares partitions. While one of those was down, the fast clocks were most of its samples. Afterward it saw a tie, which keeps the old time.
A new process accepted its clock as soon as one peer had the same.

## Fix

- A worker whose clock any sample excludes pings all servers, in each keepalive interval.
- A step needs most servers of the cluster. A silent one counts against it for 2 s, and is then ignored, so that dead servers block no correction.
- A new process takes a peer's agreed time even if that peer's host has the same clock as its own. If no peer has one, it waits for most servers, for up to a failure timeout.

**Failed attempt.** After that timeout, the first version ignored the servers whose only pong was slow, and the seeded test found a majority of fast clocks among the rest. Such servers now count as unknown.

**Tests.** `two_fast_clocks_among_five_are_no_majority_while_a_server_restarts`, `two_fast_clocks_among_five_are_no_majority_when_all_servers_start` and `minority_of_wrong_clocks_is_never_followed` fail without the fix.

**Cost.** While a clock is wrong, each worker that has seen it sends two pings a second to every server. When all of four or more servers start together, they serve one round trip later, or up to about a second
if clocks disagree or most servers are still down. If the wrong clocks are most of those that run, the cluster follows them.
