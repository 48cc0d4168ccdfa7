# Readiness, signals and the log writer

Date: 2027-01-08. Area: limits, interfaces and operation. Status: current.

Ready means that the next server may be stopped.

## Readiness

**Problem.** `/readyz` asked only whether the server had rejoined the partitions that named it. None names an empty
replacement, so it was ready at once. A script that replaced three servers in turn, waiting for `/readyz` each time, left no copy.

| Option | Result |
|---|---|
| Ready once the server holds a copy | Wrong: one copy of thousands passes, and a spare server never does |
| Each probe fetches the cluster status | Not built. A snapshot has every partition, and right after a silent failure it still says healthy |
| Ready stays set once the cluster was whole | Not built. It suits load balancers, but says "stop the next one" while another server is down |
| **The planner sends each process a verdict** | Chosen. A probe costs no message, and a verdict is sent only when it changes |

The verdict must not rest on reports that still count the predecessor. So each report carries the process's uptime, and the oldest
report of any server or partition must be younger than that by the failure timeout. The processes that `init` names are exempt,
since they replace nothing. The price is up to one report period, a second, per server of a rolling restart.

One probe cannot serve rollouts and load balancers, because the first must fail everywhere when one server is down. `/readyz` kept the
meaning that the manual's rolling restart relied on, and `/servingz` is new.

## Signals

`SIGHUP` had its default action, which lost every row under memory durability. So had `SIGUSR1`, which log rotation often sends, and `SIGQUIT`.

Adding `SIGHUP` to the stop signals of `local` is not enough. A closing terminal can deliver it twice, and a second signal killed the
servers, so only `SIGINT` and `SIGTERM` now cut a stop short. A handler would also override `nohup`, so an ignored signal stays ignored.

A reload must reach the HTTP gateway's own client. Restarting the gateway would close its keep-alive connections. Instead the TLS
configurations delegate to a replaceable store, and the gateway authenticates with the server's certificate, so no token change affects it.

## A duplicate id

A new incarnation is a restart or a duplicate, and only the old process can tell which. The receiver of the handshake asks
who answers at the address that it knows, for up to a second. A duplicate that starts while the original is paused therefore wins the
id, as a restart would. Quorums count incarnations, so that costs a copy and no commit.

## The log writer

The control thread logged refused handshakes directly, so a full pipe stopped it, while probes, which bypassed that thread, passed. Lines
now go through a bounded, lossy queue, and a probe's request passes through the control thread. The last error message and a panic's
message still go to standard error directly, so a watchdog ends the process after two seconds.
