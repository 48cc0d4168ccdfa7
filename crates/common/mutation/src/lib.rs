//! Mutations: named switches that each weaken one safety rule, to show that a test notices.
//!
//! `tests/mutations/` names the rule and the test of each one, and `scripts/check_mutations.py`
//! runs them. A build without debug assertions, such as a release build, contains none of them.

use std::sync::LazyLock;

static ACTIVE_MUTATION: LazyLock<Option<String>> =
    LazyLock::new(|| std::env::var("STAMPEDE_MUTATION").ok());

/// Returns whether the environment variable `STAMPEDE_MUTATION` selects the mutation `name`.
///
/// Pass a string literal, so that `scripts/check_mutations.py` finds it in the source.
#[inline]
pub fn is_mutated(name: &'static str) -> bool {
    cfg!(debug_assertions) && ACTIVE_MUTATION.as_deref() == Some(name)
}
