//! Bounds on the median of a figure that varies with the seed. Safety and the guarantees hold for every seed.

use std::ops::Range;

/// Asserts that `check_seed` succeeds for the first of `seeds`, and for more than half of them. It runs no more
/// seeds than that takes.
#[track_caller]
pub fn assert_for_most_seeds(seeds: Range<u64>, check_seed: impl Fn(u64) -> Result<(), String>) {
    let (first_seed, seed_count) = (seeds.start, seeds.clone().count());
    let (mut success_count, mut failures) = (0, Vec::new());
    for seed in seeds {
        match check_seed(seed) {
            Ok(()) => success_count += 1,
            Err(message) if seed == first_seed => panic!("seed {seed}: {message}"),
            Err(message) => failures.push(format!("seed {seed}: {message}")),
        }
        if 2 * success_count > seed_count {
            return;
        }
        assert!(2 * failures.len() < seed_count, "most seeds fail: {failures:#?}");
    }
}
