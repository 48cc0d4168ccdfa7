# Backups, exports and table scans failed on slow links

**Found by** a model tester of the clients, at 4 Mbit/s for each server, and with a host name whose first address was silent.

| Cause | Fix | Test |
|---|---|---|
| A server reads no request of a client whose output waits, so it missed the keepalives and ended the streams | Progress of that output renews the streams | `streams_of_a_client_that_reads_slowly_are_kept` |
| A page of a scan had 5 s, whatever was ahead of it on the connection | Its timeout waits while a response is arriving | `download_outlasts_its_timeout_only_while_a_response_arrives` |
| The command took only complete frames as a sign of life | Any byte counts | The tester's script only |
| `Connection::connect` gave its whole timeout to the first address | Each address has `connection_timeout` | The tester's script only |

Both tests failed before.

**Cost.** A slow reader keeps its streams until their log exceeds its budget.
