//! Objects and arrays whose length is checked while they are parsed, because an element can take
//! many times the memory of its text.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use stampede_protocol::limits::MAX_ROW_BYTES;
use stampede_protocol::quote_bytes;

use crate::describe_excess;
use crate::strict::Strict;

/// No row has room for this many fields with distinct names.
pub(crate) const MAX_FIELD_COUNT: usize = MAX_ROW_BYTES / 4;

/// A string that borrows from the document unless it has escapes.
#[derive(Clone, Debug, Deserialize)]
#[serde(transparent)]
pub(crate) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// The members of an object, in the order of their names. A repeated name is an error.
#[derive(Debug)]
pub(crate) struct Members<'a, T>(pub Vec<(Cow<'a, str>, T)>);

impl<'de: 'a, 'a, T: Deserialize<'de>> Deserialize<'de> for Members<'a, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(MembersVisitor(PhantomData))
    }
}

struct MembersVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for MembersVisitor<T> {
    type Value = Members<'de, T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut members = Vec::new();
        while let Some(Text(name)) = map.next_key()? {
            if members.len() == MAX_FIELD_COUNT {
                return Err(de::Error::custom(describe_excess(MAX_FIELD_COUNT, "fields")));
            }
            members.push((name, map.next_value()?));
        }
        if let Some(name) = sort_by_name(&mut members) {
            return Err(de::Error::custom(format_args!("duplicate field {name}")));
        }
        Ok(Members(members))
    }
}

/// Sorts `members`. Returns a name that is repeated, quoted for an error message.
pub(crate) fn sort_by_name<T>(members: &mut [(impl AsRef<str> + Ord, T)]) -> Option<String> {
    members.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    let pair = members.windows(2).find(|pair| pair[0].0 == pair[1].0)?;
    Some(quote_bytes(pair[0].0.as_ref().as_bytes()))
}

/// An array of at most `MAX_LENGTH` items.
#[derive(Debug)]
pub(crate) struct BoundedList<T, const MAX_LENGTH: usize>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Deserialize<'de>
    for BoundedList<T, MAX_LENGTH>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut items = Vec::new();
        visit_items(deserializer, |item| {
            if items.len() == MAX_LENGTH {
                return Err(describe_excess(MAX_LENGTH, "items"));
            }
            items.push(item);
            Ok(())
        })?;
        Ok(Self(items))
    }
}

/// Passes each item of an array to `handle_item`, without storing the array.
pub(crate) fn visit_items<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
    handle_item: impl FnMut(T) -> Result<(), String>,
) -> Result<(), D::Error> {
    deserializer.deserialize_seq(ItemVisitor(handle_item, PhantomData))
}

struct ItemVisitor<F, T>(F, PhantomData<T>);

impl<'de, T: Deserialize<'de>, F: FnMut(T) -> Result<(), String>> Visitor<'de>
    for ItemVisitor<F, T>
{
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<(), A::Error> {
        while let Some(Strict(item)) = items.next_element()? {
            self.0(item).map_err(de::Error::custom)?;
        }
        Ok(())
    }
}
