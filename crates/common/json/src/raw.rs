//! The text of a value within a document.

use std::fmt;

use serde::de::{self, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// The name under which `serde_json` passes the text of a value, as the only entry of a map.
const RAW_VALUE_NAME: &str = "$serde_json::private::RawValue";

/// Well-formed JSON. Unlike `serde_json`'s `RawValue`, it may have a member named [`RAW_VALUE_NAME`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct RawText<'a>(pub &'a str);

impl<'de: 'a, 'a> Deserialize<'de> for RawText<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(RAW_VALUE_NAME, RawTextVisitor)
    }
}

struct RawTextVisitor;

impl<'de> Visitor<'de> for RawTextVisitor {
    type Value = RawText<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let text = map.next_entry()?.map(|(IgnoredAny, text)| RawText(text));
        text.ok_or_else(|| de::Error::invalid_length(0, &self))
    }
}
