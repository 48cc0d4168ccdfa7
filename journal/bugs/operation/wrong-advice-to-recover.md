# Messages advised `recover` for a healthy cluster

Model testers saw the advice in a client's error while servers were at their connection limit, and in the log of a server that was cut off or had a stalled disk.
Both took their own lack of a primary for a lost quorum.

The client now names the connection limit instead. A server cannot tell its own isolation from the failure of its peers, so its log says how
`stampede status` tells them apart, and names `recover` only as the last step.

Test: `connection_limit_gives_no_advice_to_recover`, which failed before. The log's text has none. The fix has no cost.
