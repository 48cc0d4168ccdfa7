# Recipes and examples that were unsafe when followed literally

**Found by** a model tester who read the manual and the examples.

| Defect | Fix |
|---|---|
| The manual returned held units "if the lease is absent", which is also true after a payment | The return also requires the hold, as both examples did |
| An order's `insert` guarded against repeats, and archiving removed it. `pay_order` then raised `KeyError` for a paid order | A small receipt, which is not archived and outlasts every repeat, is the guard and holds the payment id |
| A negative quantity passed the guard and created stock, in both examples | They reject it, and the manual says why |
| The Rust example answered a repeated hold with "too few" and a repeated payment with "expired" | The same receipt, with a label |

**Tests.** `test_negative_quantity_creates_no_stock` and `test_repeats_after_archiving_have_no_effect_and_the_same_answer` in
`python/tests/test_shop.py`, and `cluster` `repeats_and_negative_quantities_change_no_stock`. All failed before the fix.

**Cost.** One more row per order, for 30 days.
