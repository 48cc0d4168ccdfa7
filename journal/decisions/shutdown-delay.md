# The delay between a failed probe and a closed HTTP port

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

A stop keeps HTTP open until load balancers have seen the probe fail.

**Problem.** A stop failed `/servingz` and closed the HTTP port in the same instant. Behind a model load balancer that probes once
a second and does not retry, a rolling restart of three servers failed 88 of 2,003 requests.

Only the last option was built.

| Option | Assessment |
|---|---|
| A `preStop` sleep in the manifest | Helps on Kubernetes only |
| Always delay | Slows every stop of `local`, of tests, and of clusters without a load balancer |
| Close after the first 503, or once requests pause | The server knows neither the number of load balancers nor their failure thresholds, and sparse traffic looks like a pause |
| Delay if `/servingz` has ever answered 200 | Chosen. A load balancer that follows the probe sends nothing before that answer |

**Result.** In the same scenario, on a debug build, 0 of 3,498 requests failed. A probed server needs 7 s more to stop, which covers three failed probes 2 s apart.

The handover runs during the delay. If it began afterwards, the other servers' `/readyz` would permit a second stop for 7 s.
Responses during the delay carry `Connection: close`: a TCP load balancer keeps established connections, and closing an idle one races with the client's next request.

**Limit.** A load balancer that checks only TCP or `/healthz` gets no delay, and could not use one, because those checks succeed until the port closes.
