# The example shop returned a payment and marked its order as paid

**Found by** a model tester of the examples. While the partition of a hold was down, its order expired. A repeated webhook returned the money, and the first one then committed.

**Cause.** Time without a primary does not count toward a lifetime, so a hold can outlive its order. The payment required its holds, but recreated the order without a condition.

**Fix.** The payment also requires that the order exists, and the page on modelling says so. It costs nothing.

**Test.** `test_payment_in_flight_fails_once_a_repeat_has_returned_it`.
