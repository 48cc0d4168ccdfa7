# A stopping proxy deleted its successor's socket

**Found by** a model tester of the connectors. After a replacement without a gap, the new proxy ran without a path, and every client of the host failed for good.

**Cause.** The proxy removed its path at exit without checking whose socket that was. It also never noticed a removal, as by a cleanup of `/run`.

**Fix.** It removes the path only if that still has the inode that it bound, and binds again if the path is absent in two checks a second apart.
An exit in place of the new bind would have dropped the working connections.

**Cost.** One `lstat` a second. A successor that starts more than a second after the removal may find the socket in use, and says so.

**Test.** `proxy_recreates_its_removed_socket_and_leaves_that_of_a_successor`.
