# With credentials, the HTTP gateway could use no proxy

**Found by** a model tester of placement. With one link cut, 14 to 17 of 40 HTTPS writes were `unavailable` for as long as the cut lasted.

**Cause.** The gateway authenticates by its server's certificate. A proxy looked only at the token, and passed only the token on.

**Fix.** A proxy accepts a server certificate, and then introduces itself to the target as `Caller::Gateway`, with its own certificate.
The proxy writes that `Hello` itself, so a client with a token cannot borrow the certificate, also on a callback.

**Tests.** `gateway_keeps_the_access_of_its_certificate_through_a_proxy_and_a_callback`, which failed before, and `caller_without_a_server_certificate_is_no_gateway`.

**Cost.** A new variant in the handshake between servers.
