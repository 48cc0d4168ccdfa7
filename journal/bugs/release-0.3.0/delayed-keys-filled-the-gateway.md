# Requests of disconnected callers filled the HTTP gateway

**Found by** a model tester of access control. 2,400 writes with UUIDs from the future kept their slots in the gateway's client, and every other caller got `overloaded`.

**Cause.** The gateway drops the request of a connection that it evicts, but a dropped future left its transaction running.

**Fix.** [Dropping the future cancels the call](cancelled-write-kept-retrying.md), so the connection limit now bounds small requests. The memory budget bounds the large ones.

**Test.** `cancelled_write_has_its_id_and_cannot_overwrite_a_later_write` covers dropped futures. Only the tester's script covers the gateway itself.

**Cost.** Not measured.
