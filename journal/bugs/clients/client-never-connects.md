# A client never connected, never learned new addresses, or never got its answer

**Found by** model testers of the clients and of the platform.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After three servers had restarted at new addresses, a busy client failed for good | Proxies hid the dead addresses, and it fetched the table only for unknown ids | It fetches the table after a route has changed, and while it uses a proxy | `busy_client_learns_the_new_address_of_a_restarted_backup` |
| A host name's second address was never tried | The close of a silent connection discarded the list | Addresses that have failed are tried last | `address_behind_a_silent_one_is_tried` |
| A lookup of 5 s never led to a connection | Its result belonged to an attempt that had timed out | One lookup per host serves whichever attempt is current | `lookup_may_outlast_the_connection_timeout` |
| An upload of 1.2 s was resent for 30 s | Its ping waited behind it, and each copy was withdrawn before its answer | The kernel's send queue shows that the bytes before the ping advance | `link_is_suspected_only_once_its_upload_has_stopped` |
| `backup` and `export` failed at a round trip of 200 ms | A call to any server left each link after 120 ms | Each further copy stays twice as long, unless the primary has changed | `call_to_any_server_is_answered_on_a_long_path` |
| With TLS, a server's crash raised `SIGPIPE` | `writev` has no `MSG_NOSIGNAL` | `sendmsg` | `tls_write_to_a_closed_socket_raises_no_signal` |

**Cost.** While routes change, a busy client fetches the routing table every 2 s. A request that has changed its path once waits at least 240 ms, and 1 s per MB, before it does so again.
