# A half-closed HTTP connection got no response

**Found by** a model tester of the platform, with a client that shuts down its sending side as `nc -N` does.

**Cause.** By default hyper drops the handler when the input ends.

**A failed attempt.** `half_close(true)` alone. Hyper then stops watching the input during a request, so a connection that its client had
closed kept its slot until the request's timeout. A model tester showed 20 clients beside one unavailable partition failing half of all other reads.

**Fix.** `half_close(true)`, and the gateway watches for the end of the input itself. Such connections are the first to be closed when
slots or memory run short.

**Test.** `half_closed_connection_gets_its_response_and_closed_ones_hold_no_slot`. Its first half fails without the fix, and its second with the failed attempt.

**Cost.** The request of a client that is gone runs to its end while there is room. At the limit, a half-closed client gets no response.
