//! Values and rows.
//!
//! JSON has no bytes and no non-finite floats, so an object with exactly one member named `$base64`
//! or `$float` stands for them. `$chosen` and `$commit_time` are placeholders, and `{"$map": {...}}` escapes
//! a map that looks like any of these.

use std::borrow::Cow;

use serde::de;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use stampede_protocol::limits::{MAX_NESTING_DEPTH, MAX_TRANSACTION_BYTES};
use stampede_protocol::value::write_list;
use stampede_protocol::{EncodeValue, Placeholder, Row, RowRef, Value, ValueRef, quote_bytes};
use utoipa::openapi::schema::{AdditionalProperties, SchemaType};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema};

use crate::bytes::{BASE64_TAG, decode_base64, serialize_base64};
use crate::collections::{MAX_FIELD_COUNT, Members, Text, visit_items};
use crate::describe_excess;
use crate::raw::RawText;

const FLOAT_TAG: &str = "$float";
const CHOSEN_TAG: &str = "$chosen";
const COMMIT_TIME_TAG: &str = "$commit_time";
const MAP_TAG: &str = "$map";
const NON_FINITE_FLOATS: [(&str, f64); 3] =
    [("NaN", f64::NAN), ("Infinity", f64::INFINITY), ("-Infinity", f64::NEG_INFINITY)];

/// A parsed value. It deserializes from JSON text in memory only.
#[derive(Clone, Debug, PartialEq)]
pub struct JsonValue(pub Value);

impl<'de> Deserialize<'de> for JsonValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let row = Row::new().with("", CompactValue::deserialize(deserializer)?);
        Ok(Self(row.get_field("").expect("the row has this field").to_value()))
    }
}

/// A parsed value whose lists and maps are encoded. As a [`Value`], they could take 100 times the
/// memory of their text.
#[derive(Clone, Debug)]
pub(crate) enum CompactValue<'a> {
    Scalar(ValueRef<'static>),
    String(Cow<'a, str>),
    Bytes(Vec<u8>),
    List(EncodedItems),
    Map(Row),
}

impl<'de: 'a, 'a> Deserialize<'de> for CompactValue<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // A visitor would receive an integer beyond 64 bits as a rounded float, so read the text.
        let raw = RawText::deserialize(deserializer)?;
        parse_value(raw, Enclosure::default()).map_err(de::Error::custom)
    }
}

impl EncodeValue for CompactValue<'_> {
    fn encode_value(&self, output: &mut Vec<u8>) {
        match self {
            Self::Scalar(value) => value.encode_value(output),
            Self::String(text) => text.encode_value(output),
            Self::Bytes(bytes) => bytes.encode_value(output),
            Self::List(items) => write_list(output, |output| items.encode_value(output)),
            Self::Map(row) => row.encode_value(output),
        }
    }
}

/// The items of an array. They encode as consecutive values, so they belong within a list.
#[derive(Clone, Debug)]
pub(crate) struct EncodedItems(Vec<u8>);

impl EncodedItems {
    fn parse<'de, D: Deserializer<'de>>(input: D, enclosure: Enclosure) -> Result<Self, D::Error> {
        let mut bytes = Vec::new();
        visit_items(input, |item: RawText<'_>| {
            parse_value(item, enclosure)?.encode_value(&mut bytes);
            if bytes.len() > MAX_TRANSACTION_BYTES {
                return Err(describe_excess(MAX_TRANSACTION_BYTES, "encoded bytes"));
            }
            Ok(())
        })?;
        Ok(Self(bytes))
    }
}

impl<'de> Deserialize<'de> for EncodedItems {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(deserializer, Enclosure::default())
    }
}

impl EncodeValue for EncodedItems {
    fn encode_value(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.0);
    }
}

/// The lists and maps around a value.
#[derive(Clone, Copy, Default)]
struct Enclosure {
    depth: usize,
    /// The fields of those maps, which are all in memory while the value is parsed.
    field_count: usize,
}

/// Parses well-formed JSON.
fn parse_value(raw: RawText<'_>, enclosure: Enclosure) -> Result<CompactValue<'_>, String> {
    let (text, inner) = (raw.0, Enclosure { depth: enclosure.depth + 1, ..enclosure });
    Ok(match text.as_bytes().first() {
        Some(b'n') => CompactValue::Scalar(ValueRef::Null),
        Some(b't' | b'f') => CompactValue::Scalar(ValueRef::Boolean(text == "true")),
        Some(b'"') if !text.contains('\\') => CompactValue::String(text[1..text.len() - 1].into()),
        Some(b'"') => CompactValue::String(parse_fragment::<Text>(raw)?.0),
        // Validation rejects the enclosing list or map, so the content is irrelevant.
        Some(b'[' | b'{') if enclosure.depth > MAX_NESTING_DEPTH => CompactValue::Map(Row::new()),
        Some(b'[') => {
            let items = EncodedItems::parse(&mut serde_json::Deserializer::from_str(text), inner);
            CompactValue::List(items.map_err(describe_fragment_error)?)
        }
        Some(b'{') => parse_object(parse_fragment(raw)?, inner)?,
        _ => CompactValue::Scalar(parse_number(text)?),
    })
}

fn parse_object<'a>(
    mut members: Members<'a, RawText<'a>>,
    mut enclosure: Enclosure,
) -> Result<CompactValue<'static>, String> {
    match members.0[..] {
        [(ref name, raw)] if name == BASE64_TAG => {
            return decode_base64(&parse_fragment::<Text>(raw)?.0).map(CompactValue::Bytes);
        }
        [(ref name, raw)] if name == FLOAT_TAG => {
            let Text(text) = parse_fragment(raw)?;
            let float = NON_FINITE_FLOATS.iter().find(|(spelling, _)| *spelling == text);
            return float
                .map(|&(_, float)| CompactValue::Scalar(ValueRef::Float(float)))
                .ok_or_else(|| {
                    let text = quote_bytes(text.as_bytes());
                    format!("{FLOAT_TAG} {text} is not \"NaN\", \"Infinity\" or \"-Infinity\"")
                });
        }
        [(ref name, raw)] if name == CHOSEN_TAG => {
            let index = parse_fragment(raw)
                .map_err(|cause| format!("{CHOSEN_TAG} takes an operation index: {cause}"))?;
            return Ok(CompactValue::Scalar(ValueRef::Placeholder(Placeholder::Chosen(index))));
        }
        [(ref name, raw)] if name == COMMIT_TIME_TAG => {
            let value = CompactValue::Scalar(ValueRef::Placeholder(Placeholder::CommitTime));
            return (raw.0 == "true")
                .then_some(value)
                .ok_or_else(|| format!("{COMMIT_TIME_TAG} takes only the value true"));
        }
        [(ref name, raw)] if name == MAP_TAG => members = parse_fragment(raw)?,
        _ => {}
    }
    enclosure.field_count += members.0.len();
    if enclosure.field_count > 2 * MAX_FIELD_COUNT {
        return Err(describe_excess(2 * MAX_FIELD_COUNT, "fields in nested objects"));
    }
    let fields = members.0.into_iter().map(|(name, raw)| Ok((name, parse_value(raw, enclosure)?)));
    fields.collect::<Result<_, _>>().map(CompactValue::Map)
}

fn parse_number(text: &str) -> Result<ValueRef<'static>, String> {
    let (value, type_name) = if text.contains(['.', 'e', 'E']) {
        (text.parse().ok().filter(|float: &f64| float.is_finite()).map(ValueRef::Float), "float")
    } else {
        (text.parse().ok().map(ValueRef::Integer), "signed integer")
    };
    value.ok_or_else(|| format!("number {text} overflows a 64-bit {type_name}"))
}

/// Parses a part of a document.
fn parse_fragment<'a, T: Deserialize<'a>>(raw: RawText<'a>) -> Result<T, String> {
    serde_json::from_str(raw.0).map_err(describe_fragment_error)
}

/// The position of an error in a part of a document would mislead, so it is cut.
fn describe_fragment_error(error: serde_json::Error) -> String {
    let message = error.to_string();
    message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause).to_owned()
}

/// A parsed row. It deserializes from JSON text in memory only.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JsonRow(pub Row);

impl<'de> Deserialize<'de> for JsonRow {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(Members::<CompactValue>::deserialize(deserializer)?.0.into_iter().collect()))
    }
}

/// Serializes an encoded row.
#[derive(Clone, Copy, Debug)]
pub struct RowView<'a>(pub RowRef<'a>);

impl Serialize for RowView<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iterate().map(|(name, value)| (name, ValueView(value))))
    }
}

/// Serializes an encoded value.
#[derive(Clone, Copy, Debug)]
pub struct ValueView<'a>(pub ValueRef<'a>);

impl Serialize for ValueView<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            ValueRef::Null => serializer.serialize_unit(),
            ValueRef::Boolean(boolean) => serializer.serialize_bool(boolean),
            ValueRef::Integer(integer) => serializer.serialize_i64(integer),
            ValueRef::Float(float) if float.is_finite() => serializer.serialize_f64(float),
            ValueRef::Float(float) => {
                let infinity = NON_FINITE_FLOATS.iter().find(|(_, other)| *other == float);
                serializer.collect_map([(FLOAT_TAG, infinity.unwrap_or(&NON_FINITE_FLOATS[0]).0)])
            }
            ValueRef::String(text) => serializer.serialize_str(text),
            ValueRef::Bytes(bytes) => serialize_base64(bytes, serializer),
            ValueRef::List(list) => serializer.collect_seq(list.iterate().map(ValueView)),
            ValueRef::Placeholder(Placeholder::Chosen(index)) => {
                serializer.collect_map([(CHOSEN_TAG, index)])
            }
            ValueRef::Placeholder(other) => serializer.collect_map([(other.to_string(), true)]),
            ValueRef::Map(map) if is_escape_required(map) => {
                serializer.collect_map([(MAP_TAG, RowView(map))])
            }
            ValueRef::Map(map) => RowView(map).serialize(serializer),
        }
    }
}

fn is_escape_required(map: RowRef) -> bool {
    let mut names = map.iterate().map(|(name, _)| name);
    matches!(names.next(), Some(BASE64_TAG | FLOAT_TAG | MAP_TAG | CHOSEN_TAG | COMMIT_TIME_TAG))
        && names.next().is_none()
}

impl utoipa::PartialSchema for JsonValue {
    fn schema() -> RefOr<Schema> {
        let description = "Null, a boolean, a 64-bit integer, a float, a string, a list or a map. \
            An object whose only member is `$base64` is bytes, `$float` is NaN or an infinity, and \
            `$map` is the map that it holds. In a written value, `{\"$commit_time\": true}` is the commit \
            timestamp in microseconds, and `{\"$chosen\": INDEX}` the sort key that the `first_of` of that \
            operation chose.";
        ObjectBuilder::new().schema_type(SchemaType::AnyValue).description(Some(description)).into()
    }
}

impl utoipa::ToSchema for JsonValue {}

impl utoipa::PartialSchema for JsonRow {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new()
            .description(Some("A row: field names and their values."))
            .additional_properties(Some(AdditionalProperties::RefOr(JsonValue::schema())))
            .into()
    }
}

impl utoipa::ToSchema for JsonRow {}
