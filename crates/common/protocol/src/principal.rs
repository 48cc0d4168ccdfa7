//! Who a client is, and what it may do.

mod audit_log;
mod checks;
#[cfg(test)]
mod decisions;
mod keys;
mod redaction;
#[cfg(test)]
mod tests;
mod times;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Deref;
use std::sync::{LazyLock, Mutex};

use serde::{Deserialize, Serialize};

use crate::handshake::AccessLevel;

/// Stands for every table or feed.
pub const WILDCARD: &str = "*";

/// Every definition that the process has loaded. The first three are those of the [`AccessLevel`]s.
static DEFINITIONS: LazyLock<boxcar::Vec<PrincipalDefinition>> =
    LazyLock::new(|| AccessLevel::ALL.into_iter().map(PrincipalDefinition::from).collect());

/// An interned [`PrincipalDefinition`]. It has two bytes, because every queued request holds one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Principal(u16);

impl Principal {
    /// The principal of the admin token, and of every client of a cluster without credentials.
    pub const ADMIN: Self = Self::from_level(AccessLevel::Admin);

    /// Returns the principal of the token file of `level`.
    pub const fn from_level(level: AccessLevel) -> Self {
        Self(level as u16)
    }

    /// Returns the principal with `definition`, or `None` if the process already has 65,536 others.
    pub fn intern_definition(definition: PrincipalDefinition) -> Option<Self> {
        static PRINCIPALS: Mutex<BTreeMap<&PrincipalDefinition, Principal>> =
            Mutex::new(BTreeMap::new());
        let mut principals = PRINCIPALS.lock().expect("a panic aborts the process");
        if let Some(&principal) = principals.get(&definition) {
            return Some(principal);
        }
        let principal = Self(DEFINITIONS.count().try_into().ok()?);
        principals.insert(&DEFINITIONS[DEFINITIONS.push(definition)], principal);
        Some(principal)
    }

    /// Returns whether it is a built-in principal whose operations need no check.
    #[inline]
    pub fn has_all_actions(self) -> bool {
        self == Self::ADMIN || self == Self::from_level(AccessLevel::ReadWrite)
    }
}

impl Deref for Principal {
    type Target = PrincipalDefinition;

    fn deref(&self) -> &PrincipalDefinition {
        &DEFINITIONS[self.0.into()]
    }
}

/// The name and the permissions of a [`Principal`].
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PrincipalDefinition {
    /// Appears in refusals and in the log.
    pub name: String,
    /// The actions on each table. Those of [`WILDCARD`] are added to every table's.
    pub tables: BTreeMap<Vec<u8>, Vec<Action>>,
    /// The feeds that it may read, acknowledge and resume, or [`WILDCARD`].
    pub feeds: BTreeSet<String>,
    /// What it may do apart from tables and feeds.
    pub capabilities: BTreeSet<Capability>,
}

impl From<AccessLevel> for PrincipalDefinition {
    fn from(level: AccessLevel) -> Self {
        let mut definition = Self { name: level.to_string(), ..Self::default() };
        let actions = definition.tables.entry(WILDCARD.into()).or_insert(vec![Action::Read]);
        definition.capabilities.extend([Capability::Metrics, Capability::Status]);
        if level >= AccessLevel::ReadWrite {
            actions.push(Action::Write);
            definition.feeds.insert(WILDCARD.into());
            definition.capabilities.insert(Capability::Import);
        }
        if level == AccessLevel::Admin {
            definition.capabilities.insert(Capability::Admin);
        }
        definition
    }
}

/// A permission on the rows of a table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub enum Action {
    /// `get`, `scan`, `check`, conditions, `return_on_failure`, table scans and exports.
    Read,
    /// `insert`.
    Insert,
    /// `delete`.
    Delete,
    /// An `update` that only adds, to this field or to any.
    Add(Option<String>),
    /// Every write.
    Write,
}

impl TryFrom<String> for Action {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        Ok(match (name.as_str(), name.strip_prefix("add:")) {
            ("read", _) => Self::Read,
            ("insert", _) => Self::Insert,
            ("delete", _) => Self::Delete,
            ("write", _) => Self::Write,
            ("add", _) => Self::Add(None),
            (_, Some(field)) if !field.is_empty() => Self::Add(Some(field.to_owned())),
            _ => {
                return Err(format!(
                    "unknown action {name:?}, expected read, insert, delete, add, add:FIELD or write"
                ));
            }
        })
    }
}

/// A permission that concerns no single table or feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Capability {
    /// `GET /metrics`.
    Metrics,
    /// The status of the cluster, of its feeds and of an upgrade.
    Status,
    /// Expiring the unknown idempotency keys, as the import of an export does.
    Import,
    /// Backups and exports of all data.
    Backup,
    /// Everything.
    Admin,
}

impl fmt::Display for Capability {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
