# The examples reported "sold out" for an order that could still commit

**Found by** a model tester of the manual.

**Cause.** `reserve_cart` and the Rust example's `hold_units` recognized a repeat only by a row that the commit inserts. A resend from another
process that failed with `sold_out` left no record, so the delayed first request committed once units had returned. The same held for an empty cart.
The shop's carts also had no `ttl`, and its keys no scope, although the manual asks for both.

**Fix.** Both use an idempotency key that derives from the id of the order or hold, which records the failure. A changed price must not end an order,
so the shop's keys are numbered: every request starts with the first, and moves on only after that key's recorded `price_changed`. The manual's recipe now has the key.

**Tests**, which failed before: `test_first_request_cannot_commit_after_its_resend_was_sold_out`, `test_order_that_found_an_empty_cart_reserves_no_later_cart`,
`test_cart_expires_and_keys_have_the_shopper_as_scope` and `delayed_request_holds_nothing_after_its_resend_was_refused`.

**Cost.** One key for each checkout, in a partition that it writes anyway. After `sold_out`, the next checkout needs a new id, also in `expired_hold_returns_its_units_once`.
