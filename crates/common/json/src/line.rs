//! The lines of `import` and `export`.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::bytes::JsonBytes;
use crate::on_expire::JsonOnExpire;

/// One row with its address. `R` and `U` are [`JsonRow`](crate::JsonRow) and [`JsonOnExpire`] to parse a
/// line, and [`RowView`](crate::RowView) and [`OnExpireView`](crate::OnExpireView) to write one.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `table`, `key` and `row`")]
pub struct RowLine<'a, R, U = JsonOnExpire<'a>> {
    /// The table.
    #[serde(borrow)]
    pub table: Cow<'a, str>,
    /// The partition key.
    #[serde(borrow)]
    pub key: JsonBytes<'a>,
    /// The sort key, empty by default.
    #[serde(borrow, default)]
    pub sort_key: JsonBytes<'a>,
    /// The fields.
    pub row: R,
    /// The remaining lifetime of a row that expires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u64>,
    /// The updates that the expiry applies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub on_expire: Option<U>,
    /// The version that a table scan read. An import ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
}
