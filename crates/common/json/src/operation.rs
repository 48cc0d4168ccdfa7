//! Operations and conditions.

use std::borrow::Cow;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Deserializer};
use smallvec::SmallVec;
use stampede_protocol::error::Error;
use stampede_protocol::limits::{
    MAX_ALTERNATIVE_COUNT, MAX_CONDITION_COUNT, MAX_TRANSACTION_BYTES,
};
use stampede_protocol::operation::OperationBuilder;
use stampede_protocol::{Comparison, OperationKind, RowKey, Scan, Transaction};
use utoipa::ToSchema;

use crate::bytes::{JsonBytes, decode_cursor};
use crate::collections::{BoundedList, MAX_FIELD_COUNT, Members, Text, sort_by_name, visit_items};
use crate::create_invalid_error;
use crate::on_expire::{JsonExpiryUpdate, JsonOnExpire};
use crate::value::{CompactValue, EncodedItems, JsonRow, JsonValue};

const MAX_LABEL_BYTES: usize = 255;
/// Holds a usual checkout without a reallocation.
const INITIAL_TRANSACTION_BYTES: usize = 512;

/// What an operation does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OperationName {
    /// Reads a row.
    Get,
    /// Reads a range of the rows with one table and key.
    Scan,
    /// Tests conditions.
    Check,
    /// Creates or replaces a row.
    Put,
    /// Creates a row, which must be absent.
    Insert,
    /// Changes fields, and creates an absent row.
    Update,
    /// Deletes a row if it exists.
    Delete,
}

impl OperationName {
    fn to_kind(self) -> OperationKind {
        use OperationKind::*;
        [Get, Scan, Check, Put, Insert, Update, Delete][self as usize]
    }
}

/// Accepts only a string. The derived form also accepts an object with one member.
fn deserialize_name<'de, D: Deserializer<'de>>(input: D) -> Result<OperationName, D::Error> {
    OperationName::deserialize(Text::deserialize(input)?.0.into_deserializer())
}

/// One operation. An argument that its `op` does not take is an error.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an operation object")]
pub struct JsonOperation<'a> {
    #[serde(deserialize_with = "deserialize_name")]
    op: OperationName,
    /// The table, which needs no declaration.
    #[serde(borrow)]
    #[schema(value_type = String)]
    table: Cow<'a, str>,
    /// The partition key.
    #[serde(borrow)]
    key: JsonBytes<'a>,
    /// Orders the rows with one table and key. Empty by default.
    #[serde(borrow)]
    sort_key: Option<JsonBytes<'a>>,
    /// For `update`, in place of `sort_key`: it applies to the first of these rows for which `if` holds.
    #[serde(borrow)]
    #[schema(value_type = Option<Vec<JsonBytes>>, min_items = 1, max_items = 64)]
    first_of: Option<Box<BoundedList<JsonBytes<'a>, MAX_ALTERNATIVE_COUNT>>>,
    /// For `check`, `put`, `update` and `delete`: conditions that must all hold.
    #[serde(borrow, rename = "if")]
    #[schema(value_type = Option<Vec<JsonCondition>>)]
    conditions: Option<BoundedList<JsonCondition<'a>, MAX_CONDITION_COUNT>>,
    /// For a write or `check`: a name that the error repeats if this is the first failing operation.
    #[schema(max_length = 255)]
    label: Option<String>,
    /// For a write or `check`: whether the error of a false condition has the `row`.
    return_on_failure: Option<bool>,
    /// For `put` and `insert`: the new row.
    row: Option<JsonRow>,
    /// For `put`, `insert` and `update`: the lifetime of the row.
    #[schema(minimum = 1)]
    ttl_ms: Option<u64>,
    /// With `ttl_ms`: additions under the same `key` that apply atomically with the expiry of the row.
    /// Deleting or replacing the row cancels them, and an `update` without `on_expire` keeps them.
    #[serde(borrow)]
    #[schema(value_type = Option<Vec<JsonExpiryUpdate>>, max_items = 16)]
    on_expire: Option<Box<JsonOnExpire<'a>>>,
    /// For `update`: the new values of fields.
    #[schema(value_type = Option<JsonRow>)]
    #[serde(borrow)]
    set: Option<Members<'a, CompactValue<'a>>>,
    /// For `update`: the integers to add to fields. An absent field counts as 0.
    #[schema(value_type = Option<BTreeMap<String, i64>>)]
    #[serde(borrow)]
    add: Option<Members<'a, i64>>,
    /// For `update`: the fields to remove.
    #[schema(value_type = Option<Vec<String>>)]
    #[serde(borrow)]
    remove: Option<BoundedList<Text<'a>, MAX_FIELD_COUNT>>,
    /// For `update`: the items to append to lists. An absent field counts as empty.
    #[schema(value_type = Option<BTreeMap<String, Vec<JsonValue>>>)]
    #[serde(borrow)]
    append: Option<Members<'a, EncodedItems>>,
    /// For `scan`: the prefix of the sort keys.
    #[serde(borrow)]
    prefix: Option<JsonBytes<'a>>,
    /// For `scan`: the lowest sort key, inclusive.
    #[serde(borrow)]
    start: Option<JsonBytes<'a>>,
    /// For `scan`: the highest sort key, exclusive.
    #[serde(borrow)]
    end: Option<JsonBytes<'a>>,
    /// For `scan`: the largest number of rows to return.
    #[schema(minimum = 1)]
    limit: Option<u64>,
    /// For `scan`: whether to return rows in descending order.
    reverse: Option<bool>,
    /// For `scan`: the `cursor` of the previous page of the same scan.
    cursor: Option<String>,
}

/// An array of operations. Each is encoded as soon as it is parsed, so only one is in memory.
#[derive(Debug)]
pub(crate) struct EncodedOperations(pub Result<Transaction, Error>);

impl<'de> Deserialize<'de> for EncodedOperations {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut transaction, mut result) =
            (Transaction::with_capacity(INITIAL_TRANSACTION_BYTES), Ok(()));
        visit_items(deserializer, |operation: JsonOperation| {
            if result.is_ok() {
                let index = transaction.get_operation_count() as u32;
                result = (operation.append_to(&mut transaction))
                    .map_err(|error| error.with_operation_index(index));
            }
            if result.is_ok() && transaction.as_bytes().len() > MAX_TRANSACTION_BYTES {
                result = transaction.validate().map(drop);
            }
            Ok(())
        })?;
        Ok(Self(result.and_then(|()| transaction.validate()).map(|_| transaction)))
    }
}

enum FieldChange<'a> {
    Set(&'a CompactValue<'a>),
    Add(i64),
    Remove,
    Append(&'a EncodedItems),
}

impl JsonOperation<'_> {
    /// Appends the operation to `transaction`, which may hold a part of it after an error.
    pub fn append_to(&self, transaction: &mut Transaction) -> Result<(), Error> {
        self.check_arguments()?;
        let sort_key = self.sort_key.as_ref().map_or(&[][..], AsRef::as_ref);
        let key = RowKey { table: &self.table, key: self.key.as_ref(), sort_key };
        let get_row =
            || self.row.as_ref().map(|row| &row.0).ok_or_else(|| self.report_missing("row"));
        match self.op {
            OperationName::Get => transaction.get(key),
            OperationName::Scan => transaction.scan(key.table, key.key, &self.build_scan()?),
            OperationName::Check if self.conditions.is_none() => {
                return Err(self.report_missing("if"));
            }
            OperationName::Check => self.add_options(&mut transaction.check(key))?,
            OperationName::Put => self.add_options(&mut transaction.put(key, get_row()?))?,
            OperationName::Insert => self.add_options(&mut transaction.insert(key, get_row()?))?,
            OperationName::Delete => self.add_options(&mut transaction.delete(key))?,
            OperationName::Update => {
                let mut update = match &self.first_of {
                    None => transaction.update(key),
                    Some(_) if self.sort_key.is_some() => {
                        return Err(create_invalid_error("`first_of` excludes `sort_key`"));
                    }
                    Some(sort_keys) => {
                        transaction.update_first_of(key.table, key.key, &sort_keys.0)
                    }
                };
                self.add_options(&mut update)?;
                self.add_changes(&mut update)?;
            }
        }
        Ok(())
    }

    fn check_arguments(&self) -> Result<(), Error> {
        use OperationName::*;
        let has_sort_key = self.sort_key.as_ref().is_some_and(|sort_key| !sort_key.0.is_empty());
        let arguments: [(&str, bool, &[OperationName]); _] = [
            ("sort_key", has_sort_key, &[Get, Check, Put, Insert, Update, Delete]),
            ("if", self.conditions.is_some(), &[Check, Put, Update, Delete]),
            ("label", self.label.is_some(), &[Check, Put, Insert, Update, Delete]),
            (
                "return_on_failure",
                self.return_on_failure.is_some(),
                &[Check, Put, Insert, Update, Delete],
            ),
            ("first_of", self.first_of.is_some(), &[Update]),
            ("on_expire", self.on_expire.is_some(), &[Put, Insert, Update]),
            ("row", self.row.is_some(), &[Put, Insert]),
            ("ttl_ms", self.ttl_ms.is_some(), &[Put, Insert, Update]),
            ("set", self.set.is_some(), &[Update]),
            ("add", self.add.is_some(), &[Update]),
            ("remove", self.remove.is_some(), &[Update]),
            ("append", self.append.is_some(), &[Update]),
            ("prefix", self.prefix.is_some(), &[Scan]),
            ("start", self.start.is_some(), &[Scan]),
            ("end", self.end.is_some(), &[Scan]),
            ("limit", self.limit.is_some(), &[Scan]),
            ("reverse", self.reverse.is_some(), &[Scan]),
            ("cursor", self.cursor.is_some(), &[Scan]),
        ];
        match arguments.iter().find(|(_, is_given, names)| *is_given && !names.contains(&self.op)) {
            Some((argument, ..)) => {
                let name = self.op.to_kind().get_name();
                Err(create_invalid_error(format!("`{name}` takes no `{argument}`")))
            }
            None => Ok(()),
        }
    }

    fn report_missing(&self, argument: &str) -> Error {
        create_invalid_error(format!("`{}` requires `{argument}`", self.op.to_kind().get_name()))
    }

    fn add_options<const IS_UPDATE: bool>(
        &self,
        builder: &mut OperationBuilder<IS_UPDATE>,
    ) -> Result<(), Error> {
        if let Some(ttl_ms) = self.ttl_ms {
            builder.set_ttl_ms(ttl_ms);
        }
        if let Some(on_expire) = &self.on_expire {
            builder.set_on_expire(&on_expire.encode(self.key.as_ref())?);
        }
        if self.return_on_failure == Some(true) {
            builder.return_on_failure();
        }
        if let Some(label) = &self.label {
            if label.len() > MAX_LABEL_BYTES {
                let length = label.len();
                return Err(create_invalid_error(format!(
                    "`label` has {length} bytes, the limit is {MAX_LABEL_BYTES}"
                )));
            }
            builder.set_label(label);
        }
        let mut conditions = self.conditions.iter().flat_map(|conditions| &conditions.0);
        conditions.try_for_each(|condition| condition.append_to(builder))
    }

    fn add_changes(&self, update: &mut OperationBuilder<true>) -> Result<(), Error> {
        let sets = self.set.iter().flat_map(|members| &members.0);
        let adds = self.add.iter().flat_map(|members| &members.0);
        let appends = self.append.iter().flat_map(|members| &members.0);
        let removals = self.remove.iter().flat_map(|fields| &fields.0);
        let mut changes = SmallVec::<[_; 4]>::new();
        (sets.map(|(field, value)| (field, FieldChange::Set(value))))
            .chain(adds.map(|(field, delta)| (field, FieldChange::Add(*delta))))
            .chain(removals.map(|field| (&field.0, FieldChange::Remove)))
            .chain(appends.map(|(field, items)| (field, FieldChange::Append(items))))
            .for_each(|change| changes.push(change));
        if let Some(field) = sort_by_name(&mut changes) {
            return Err(create_invalid_error(format!(
                "field {field} occurs more than once in `set`, `add`, `remove` and `append`"
            )));
        }
        for (field, change) in changes {
            match change {
                FieldChange::Set(value) => update.set(field, value),
                FieldChange::Add(delta) => update.add(field, delta),
                FieldChange::Remove => update.remove(field),
                FieldChange::Append(items) => update.append(field, std::slice::from_ref(items)),
            };
        }
        Ok(())
    }

    fn build_scan(&self) -> Result<Scan, Error> {
        let mut scan = Scan::new().with_reverse(self.reverse.unwrap_or(false));
        if let Some(prefix) = &self.prefix {
            if self.start.is_some() || self.end.is_some() {
                return Err(create_invalid_error("`prefix` excludes `start` and `end`"));
            }
            scan = scan.with_prefix(prefix);
        }
        if let Some(start) = &self.start {
            scan = scan.with_start(start);
        }
        if let Some(end) = &self.end {
            scan = scan.with_end(end);
        }
        if let Some(limit) = self.limit {
            scan = scan.with_limit(u32::try_from(limit).unwrap_or(u32::MAX));
        }
        if let Some(cursor) = &self.cursor {
            scan = scan.with_cursor(decode_cursor(cursor)?);
        }
        Ok(scan)
    }
}

/// One of `exists`, `version`, and `field` with one comparison. A comparison with an absent field
/// is false, unless it has a `default`.
#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "a condition object")]
pub struct JsonCondition<'a> {
    /// Whether the row must exist or be absent.
    exists: Option<bool>,
    /// The version that the row must have. An absent row has version 0.
    version: Option<u64>,
    /// The field to compare.
    #[serde(borrow)]
    #[schema(value_type = Option<String>)]
    field: Option<Text<'a>>,
    #[serde(default, deserialize_with = "deserialize_operand")]
    #[schema(value_type = JsonValue, required = false)]
    eq: Option<CompactValue<'a>>,
    #[serde(default, deserialize_with = "deserialize_operand")]
    #[schema(value_type = JsonValue, required = false)]
    ne: Option<CompactValue<'a>>,
    #[schema(value_type = JsonValue, required = false)]
    lt: Option<CompactValue<'a>>,
    #[schema(value_type = JsonValue, required = false)]
    lte: Option<CompactValue<'a>>,
    #[schema(value_type = JsonValue, required = false)]
    gt: Option<CompactValue<'a>>,
    #[schema(value_type = JsonValue, required = false)]
    gte: Option<CompactValue<'a>>,
    /// The value to compare if the row or the field is absent.
    #[serde(default, deserialize_with = "deserialize_operand")]
    #[schema(value_type = JsonValue, required = false)]
    default: Option<CompactValue<'a>>,
}

/// Distinguishes an operand of `null` from an absent one.
fn deserialize_operand<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<CompactValue<'de>>, D::Error> {
    CompactValue::deserialize(input).map(Some)
}

impl JsonCondition<'_> {
    /// Adds the condition to an operation.
    pub fn append_to<const IS_UPDATE: bool>(
        &self,
        builder: &mut OperationBuilder<IS_UPDATE>,
    ) -> Result<(), Error> {
        let operands = [&self.eq, &self.ne, &self.lt, &self.lte, &self.gt, &self.gte];
        let mut comparisons = (Comparison::ALL.into_iter().zip(operands))
            .filter_map(|(comparison, operand)| Some((comparison, operand.as_ref()?)));
        match (self.exists, self.version, &self.field, comparisons.next(), comparisons.next()) {
            (Some(exists), None, None, None, _) if self.default.is_none() => {
                builder.if_exists(exists)
            }
            (None, Some(version), None, None, _) if self.default.is_none() => {
                builder.if_version(version)
            }
            (None, None, Some(field), Some((comparison, operand)), None) => match &self.default {
                None => builder.if_field(&field.0, comparison, operand),
                Some(default) => builder.if_field_or(&field.0, comparison, operand, default),
            },
            _ => {
                return Err(create_invalid_error(
                    "a condition in `if` must have only `exists`, only `version`, or `field` with \
                     exactly one of `eq`, `ne`, `lt`, `lte`, `gt` and `gte`, and optionally `default`",
                ));
            }
        };
        Ok(())
    }
}
