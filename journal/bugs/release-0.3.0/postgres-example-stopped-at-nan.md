# One NaN stopped the PostgreSQL example for good

**Found by** a model tester of the examples. Each run failed on the same page. A NUL in a string was stored, and then failed every query of the column.

**Cause.** `json.dumps` writes `NaN` and `Infinity`, which are not JSON, and `\u0000`, which PostgreSQL cannot convert to text.

**Fix.** The example converts those floats to text, and NUL to U+FFFD.

**Cost.** The copy cannot tell these values from their replacements, as was already so for bytes.

**Test.** `test_every_value_is_stored_and_can_be_queried`.
