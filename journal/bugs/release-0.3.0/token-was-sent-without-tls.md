# A client without `ca_file` sent its token in clear text

**Found by** a model tester of suspected faults. With a forgotten CA file, the admin token was in the first packet to a cluster that requires TLS.

**Cause.** The `Hello` held the token whether or not its stream had TLS. So did the proxy's connections and the HTTP benchmark.

**Fix.** Without TLS the token is empty. A server that checks tokens requires TLS, so nothing needs one there. Refusing the options would have broken
programs that have a token in their environment and use a cluster without credentials. A client still passes its token to `stampede proxy`, over a Unix socket.

**Cost.** None for users. The conformance suite had told its drivers from other connections by their token, and now does so by the kind of caller.

**Tests.** `client_without_a_ca_file_sends_no_token`, and `test_token_is_not_sent_without_tls` in all five languages.
