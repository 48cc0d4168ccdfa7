# Idle connections stopped servers and disabled HTTP

**Found by** a model tester of limits. With 1,024 descriptors and 24 workers, connections within their shares left none for the log, and two
servers exited. Without credentials, binary clients at their limit kept the gateways from connecting.

**Cause.** The shares were fixed percentages, whatever the server needed itself. A gateway was recognized only by its certificate.

**Fix.** The shares divide what the server's own need leaves, and a server with too low a limit does not start. Without credentials a gateway
identifies itself by a fixed token.

**Tests.** `descriptors` in the cluster tests.

**Cost.** Fewer connections under a low limit: 273 binary clients instead of 512 in the case above.
