//! The `on_expire` of an operation, and of a line of `import` and `export`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use stampede_protocol::error::Error;
use stampede_protocol::limits::MAX_EXPIRY_UPDATE_COUNT;
use stampede_protocol::operation::{ExpiryUpdate, OnExpire};
use stampede_protocol::quote_bytes;
use utoipa::ToSchema;

use crate::bytes::JsonBytes;
use crate::collections::{BoundedList, Members};
use crate::create_invalid_error;
use crate::value::{CompactValue, JsonValue};

const UPDATE_NAME: &str = "update";

/// An `update` with only `add`, which applies when another row expires.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an update object")]
pub struct JsonExpiryUpdate<'a> {
    /// Always `update`.
    #[serde(borrow)]
    #[schema(value_type = String, pattern = "^update$")]
    op: Cow<'a, str>,
    /// The table.
    #[serde(borrow)]
    #[schema(value_type = String)]
    table: Cow<'a, str>,
    /// The partition key, which must be that of the expiring row.
    #[serde(borrow)]
    key: JsonBytes<'a>,
    /// A sort key, or `{"$chosen": INDEX}`. Empty by default.
    #[serde(borrow)]
    #[schema(value_type = JsonValue, required = false)]
    sort_key: Option<CompactValue<'a>>,
    /// The integers to add to fields. An absent field counts as 0.
    #[serde(borrow)]
    #[schema(value_type = BTreeMap<String, i64>)]
    add: Members<'a, i64>,
}

/// A parsed `on_expire`.
#[derive(Debug, Deserialize)]
#[serde(transparent)]
pub struct JsonOnExpire<'a>(
    #[serde(borrow)] BoundedList<JsonExpiryUpdate<'a>, MAX_EXPIRY_UPDATE_COUNT>,
);

impl JsonOnExpire<'_> {
    /// Encodes the updates for a row with the partition key `key`.
    pub fn encode(&self, key: &[u8]) -> Result<OnExpire, Error> {
        self.0.0.iter().try_fold(OnExpire::new(), |on_expire, update| {
            if update.op != UPDATE_NAME {
                let name = quote_bytes(update.op.as_bytes());
                return Err(create_invalid_error(format!("`op` in `on_expire` is {name}: expected \"{UPDATE_NAME}\"")));
            }
            if update.key.as_ref() != key {
                let (actual, expected) = (quote_bytes(update.key.as_ref()), quote_bytes(key));
                return Err(create_invalid_error(format!(
                    "`key` in `on_expire` is {actual}: expected {expected}, the key of the expiring row"
                )));
            }
            let adds = update.add.0.iter().map(|(field, delta)| (&**field, *delta));
            Ok(match &update.sort_key {
                Some(sort_key) => on_expire.with_update(&update.table, sort_key, adds),
                None => on_expire.with_update(&update.table, "", adds),
            })
        })
    }
}

/// Serializes the `on_expire` of a stored row.
#[derive(Clone, Copy, Debug)]
pub struct OnExpireView<'a> {
    key: &'a [u8],
    updates: &'a [u8],
    /// The table and the sort key of the update to leave out.
    own_row: Option<[&'a [u8]; 2]>,
}

impl<'a> OnExpireView<'a> {
    /// Wraps the encoded `updates` of a row with the partition key `key`, unless there are none.
    pub fn new(key: &'a [u8], updates: &'a [u8]) -> Option<Self> {
        (!updates.is_empty()).then_some(Self { key, updates, own_row: None })
    }

    /// Leaves out the updates of the row itself, which has `table` and `sort_key`. A `$chosen` can store such
    /// an update. The expiry drops it, and an import would refuse it. Returns `None` if no other is left.
    pub fn omit_own_row(self, table: &'a [u8], sort_key: &'a [u8]) -> Option<Self> {
        let view = Self { own_row: Some([table, sort_key]), ..self };
        view.iterate_updates().next().map(|_| view)
    }

    fn iterate_updates(self) -> impl Iterator<Item = ExpiryUpdate<'a>> {
        ExpiryUpdate::iterate(self.updates).filter(move |update| {
            self.own_row != Some([update.table, update.get_sort_key().unwrap_or_default()])
        })
    }
}

#[derive(Serialize)]
struct ExpiryUpdateView<'a> {
    op: &'static str,
    table: Cow<'a, str>,
    key: JsonBytes<'a>,
    sort_key: JsonBytes<'a>,
    add: BTreeMap<&'a str, i64>,
}

impl Serialize for OnExpireView<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iterate_updates().map(|update| ExpiryUpdateView {
            op: UPDATE_NAME,
            table: String::from_utf8_lossy(update.table),
            key: self.key.into(),
            sort_key: update.get_sort_key().unwrap_or_default().into(),
            add: update.iterate_adds().collect(),
        }))
    }
}
