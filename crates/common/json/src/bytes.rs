//! Keys and cursors.

use std::borrow::Cow;
use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use stampede_protocol::error::Error;
use stampede_protocol::quote_bytes;
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};

use crate::collections::Text;
use crate::create_invalid_error;

/// The only member of an object that stands for bytes.
pub(crate) const BASE64_TAG: &str = "$base64";
/// Keeps the cursor of an empty sort key from being an empty string, which scripts treat as false.
const CURSOR_PREFIX: char = 'c';

/// A key: a string if it is UTF-8, and `{"$base64": ...}` otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JsonBytes<'a>(pub Cow<'a, [u8]>);

impl<'a> From<&'a [u8]> for JsonBytes<'a> {
    fn from(bytes: &'a [u8]) -> Self {
        Self(Cow::Borrowed(bytes))
    }
}

impl AsRef<[u8]> for JsonBytes<'_> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Serialize for JsonBytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(&self.0) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => serialize_base64(&self.0, serializer),
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for JsonBytes<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(BytesVisitor).map(Self)
    }
}

struct BytesVisitor;

impl<'de> Visitor<'de> for BytesVisitor {
    type Value = Cow<'de, [u8]>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a string or {{\"{BASE64_TAG}\": string}}")
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Cow::Borrowed(text.as_bytes()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Cow::Owned(text.into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        if map.next_key()?.is_some_and(|Text(name)| name == BASE64_TAG) {
            let bytes = decode_base64(&map.next_value::<Text>()?.0).map_err(de::Error::custom)?;
            if map.next_key::<de::IgnoredAny>()?.is_none() {
                return Ok(Cow::Owned(bytes));
            }
        }
        Err(de::Error::invalid_type(de::Unexpected::Map, &self))
    }
}

impl utoipa::PartialSchema for JsonBytes<'_> {
    fn schema() -> RefOr<Schema> {
        let create_string = || ObjectBuilder::new().schema_type(Type::String);
        OneOfBuilder::new()
            .description(Some("Bytes: UTF-8 text as a string, or any bytes in base64."))
            .item(create_string())
            .item(ObjectBuilder::new().property(BASE64_TAG, create_string()).required(BASE64_TAG))
            .into()
    }
}

impl utoipa::ToSchema for JsonBytes<'_> {}

pub(crate) fn serialize_base64<S: Serializer>(bytes: &[u8], output: S) -> Result<S::Ok, S::Error> {
    output.collect_map([(BASE64_TAG, STANDARD.encode(bytes))])
}

pub(crate) fn decode_base64(text: &str) -> Result<Vec<u8>, String> {
    STANDARD.decode(text).map_err(|cause| {
        format!("{BASE64_TAG} {} is not padded base64: {cause}", quote_bytes(text.as_bytes()))
    })
}

/// Returns the opaque text of the cursor of a page.
pub fn encode_cursor(cursor: &[u8]) -> String {
    format!("{CURSOR_PREFIX}{}", URL_SAFE_NO_PAD.encode(cursor))
}

/// Inverts [`encode_cursor`].
pub fn decode_cursor(text: &str) -> Result<Vec<u8>, Error> {
    let cursor =
        text.strip_prefix(CURSOR_PREFIX).and_then(|text| URL_SAFE_NO_PAD.decode(text).ok());
    cursor.ok_or_else(|| {
        let text = quote_bytes(text.as_bytes());
        create_invalid_error(format!("cursor {text} was not returned by a scan"))
    })
}
