//! The lock modes, and which of them can share a row.

/// How a transaction uses a row or a range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    /// Depends on the whole row: a `get`, a `scan` or a version check.
    Read,
    /// Depends only on the existence of the row and on conditions on its fields.
    #[default]
    Guard,
    /// A guard that also adds to existing integer fields.
    Add,
    /// Any other change.
    Write,
    /// A reservation, which keeps other writers out. Safety does not depend on it.
    Reserve,
}

impl Mode {
    /// Every mode.
    pub const ALL: [Self; 5] = [Self::Read, Self::Guard, Self::Add, Self::Write, Self::Reserve];

    /// Returns the modes that cannot share a row with this one. The relation is symmetric. Guards
    /// and adds share a row only within the bounds of escrow.
    #[inline]
    pub fn get_conflicts(self) -> &'static [Self] {
        match self {
            Self::Read => &[Self::Add, Self::Write],
            Self::Guard => &[Self::Write],
            Self::Add => &[Self::Read, Self::Write, Self::Reserve],
            Self::Write => &Self::ALL,
            Self::Reserve => &[Self::Add, Self::Write, Self::Reserve],
        }
    }

    /// Returns the weakest mode that covers two operations of one transaction on one row.
    #[inline]
    pub fn merge_with(self, other: Self) -> Self {
        match (self, other) {
            (Self::Guard, mode) | (mode, Self::Guard) => mode,
            _ if self == other => self,
            _ => Self::Write,
        }
    }

    /// Returns whether the mode is subject to escrow.
    #[inline]
    pub fn uses_escrow(self) -> bool {
        matches!(self, Self::Guard | Self::Add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conflicts_are_symmetric() {
        for mode in Mode::ALL {
            for other in mode.get_conflicts() {
                assert!(other.get_conflicts().contains(&mode), "{mode:?} and {other:?}");
            }
        }
    }
}
