# A simulated sale did not repeat

**Found by** a model tester of the test suite: `goodput_holds_when_the_network_is_overloaded` failed 8 of 29 runs of one commit with one seed.

**Cause.** `OrderLog::new` drew its stream id from `rand::random()`. The id is in every order's sort key, so the bytes on the simulated
network differed in each run. No other crate that the simulator links reads a clock or ambient randomness in a way that reaches its state.

**Fix.** Simulations use `OrderLog::from_seed`.

**Tests.** `seed_determines_the_sale` fails without the fix. `seed_determines_the_run_of_each_disturbance` covers the stability experiments, and
`seed_determines_the_run` the random runs.

**The collapse is real.** With a fixed id, a test of one seed would still pass or fail with any unrelated change of timing. It then
asserted the same bounds for 30 seeds, as an expected failure: at the first collapse the goodput was 1,062 a second against a capacity of 1,835.
That collapse has been [fixed](../overload/network-overload-collapse.md).

**Cost.** None in the product.
