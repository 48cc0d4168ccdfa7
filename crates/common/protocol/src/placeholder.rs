//! Values that a write names, and that only its commit supplies (R42).

use std::fmt;

use smallvec::SmallVec;

use crate::encoding::{read_slice, read_varint, write_slice, write_slice_with, write_varint};
use crate::limits::{MAX_NESTING_DEPTH, MAX_RETAINED_RESULT_BYTES, PLACEHOLDER_BYTES};
use crate::row::RowRef;
use crate::time::CommitTimestamp;
use crate::value::{EncodeValue, LIST_TAG, MAP_TAG, ValueRef, skip_value};

/// The tag of the encoded value. No UTF-8 text has this byte, so a search for it rules out most rows.
pub(crate) const PLACEHOLDER_TAG: u8 = 0xf9;

/// Stands for a value in the row of a `put` or `insert`, or in a `set` or `append`, at any depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Placeholder {
    /// The commit timestamp, as an integer in microseconds since 1970.
    CommitTime,
    /// The encoded results of the transaction, as bytes. A client stores them with an idempotency key.
    Results,
    /// The sort key that the `first_of` update with this operation index chose: a string if it is UTF-8, and
    /// else bytes.
    Chosen(u32),
}

impl Placeholder {
    /// Removes what follows the tag from `input`.
    #[inline(always)]
    pub(crate) fn read(input: &mut &[u8]) -> Option<Self> {
        Some(match read_varint(input)? {
            0 => Self::CommitTime,
            1 => Self::Results,
            code => Self::Chosen(u32::try_from(code - 2).ok()?),
        })
    }

    fn write(self, output: &mut Vec<u8>) {
        let code = match self {
            Self::CommitTime => 0,
            Self::Results => 1,
            Self::Chosen(index) => u64::from(index) + 2,
        };
        write_varint(output, code);
    }

    /// Returns the most by which its value can lengthen a row.
    pub fn get_max_growth_bytes(self) -> usize {
        PLACEHOLDER_BYTES + if self == Self::Results { MAX_RETAINED_RESULT_BYTES } else { 0 }
    }

    /// Appends the placeholder and its `value` to encoded [`Bindings`], whose placeholders must ascend.
    pub fn write_binding(self, output: &mut Vec<u8>, value: ValueRef) {
        self.write(output);
        value.encode_value(output);
    }
}

impl EncodeValue for Placeholder {
    #[inline(never)]
    fn encode_value(&self, output: &mut Vec<u8>) {
        output.push(PLACEHOLDER_TAG);
        self.write(output);
    }
}

impl fmt::Display for Placeholder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CommitTime => formatter.write_str("$commit_time"),
            Self::Results => formatter.write_str("retain_results"),
            Self::Chosen(index) => write!(formatter, "$chosen {index}"),
        }
    }
}

/// Passes each placeholder in `value` to `visit`. It skips what is nested too deeply to be valid.
#[inline]
pub fn visit_placeholders(value: ValueRef, visit: &mut impl FnMut(Placeholder)) {
    match value {
        ValueRef::Placeholder(placeholder) => visit(placeholder),
        ValueRef::List(list) => visit_members(list.0, false, 0, visit),
        ValueRef::Map(map) => visit_members(map.as_bytes(), true, 0, visit),
        _ => {}
    }
}

/// Returns the first placeholder in `value`.
pub fn find_placeholder(value: ValueRef) -> Option<Placeholder> {
    let mut first = None;
    visit_placeholders(value, &mut |placeholder| _ = first.get_or_insert(placeholder));
    first
}

fn visit_members(
    mut input: &[u8],
    is_map: bool,
    depth: usize,
    visit: &mut impl FnMut(Placeholder),
) {
    while let Some((_, tag, mut payload)) = read_member(&mut input, is_map) {
        match tag {
            PLACEHOLDER_TAG => Placeholder::read(&mut payload).into_iter().for_each(&mut *visit),
            LIST_TAG | MAP_TAG if depth <= MAX_NESTING_DEPTH => {
                let members = read_slice(&mut payload).unwrap_or_default();
                visit_members(members, tag == MAP_TAG, depth + 1, visit);
            }
            _ => {}
        }
    }
}

/// Removes a field of a map or an item of a list from `input`. Returns its name, tag and payload.
#[inline(always)]
fn read_member<'a>(input: &mut &'a [u8], is_map: bool) -> Option<(&'a [u8], u8, &'a [u8])> {
    let name = if is_map { read_slice(input)? } else { &[] };
    let (&tag, payload) = skip_value(input)?.split_first()?;
    Some((name, tag, payload))
}

/// Appends `value` with the result of `resolve` in place of each placeholder. `value` is validated.
pub(crate) fn write_bound_value<'a>(
    output: &mut Vec<u8>,
    value: ValueRef,
    resolve: &impl Fn(Placeholder) -> ValueRef<'a>,
) {
    let mut encoded = Vec::new();
    value.encode_value(&mut encoded);
    write_bound_members(output, &encoded, false, resolve);
}

/// Appends the fields of the validated `row`, with the result of `resolve` in place of each placeholder.
pub fn write_bound_row<'a>(
    output: &mut Vec<u8>,
    row: RowRef,
    resolve: &impl Fn(Placeholder) -> ValueRef<'a>,
) {
    write_bound_members(output, row.as_bytes(), true, resolve);
}

fn write_bound_members<'a>(
    output: &mut Vec<u8>,
    mut input: &[u8],
    is_map: bool,
    resolve: &impl Fn(Placeholder) -> ValueRef<'a>,
) {
    while let Some((name, tag, mut payload)) = read_member(&mut input, is_map) {
        if is_map {
            write_slice(output, name);
        }
        match tag {
            PLACEHOLDER_TAG => Placeholder::read(&mut payload).map(resolve).encode_value(output),
            LIST_TAG | MAP_TAG => {
                let members = read_slice(&mut payload).unwrap_or_default();
                output.push(tag);
                write_slice_with(output, |output| {
                    write_bound_members(output, members, tag == MAP_TAG, resolve)
                });
            }
            _ => {
                output.push(tag);
                output.extend_from_slice(payload);
            }
        }
    }
}

/// The values of the placeholders of one partition's operations.
pub struct Bindings<'a> {
    timestamp: CommitTimestamp,
    /// In ascending order of the placeholders.
    values: SmallVec<[(Placeholder, ValueRef<'a>); 2]>,
}

impl<'a> Bindings<'a> {
    /// `bytes` are those of [`Placeholder::write_binding`], for a transaction that commits at `timestamp`.
    pub fn decode(mut bytes: &'a [u8], timestamp: CommitTimestamp) -> Self {
        let read_binding = || Some((Placeholder::read(&mut bytes)?, ValueRef::read(&mut bytes)?));
        let is_text_or_bytes =
            |(_, value): &(_, _)| matches!(value, ValueRef::String(_) | ValueRef::Bytes(_));
        Self {
            timestamp,
            values: std::iter::from_fn(read_binding).filter(is_text_or_bytes).collect(),
        }
    }

    /// Returns the value of `placeholder`. One that no home has bound is null, so a commit cannot fail.
    pub fn get_value(&self, placeholder: Placeholder) -> ValueRef<'a> {
        if placeholder == Placeholder::CommitTime {
            return to_commit_time(self.timestamp);
        }
        let index = self.values.binary_search_by_key(&placeholder, |binding| binding.0);
        index.map_or(ValueRef::Null, |index| self.values[index].1)
    }
}

/// Returns the value of [`Placeholder::CommitTime`].
pub fn to_commit_time(timestamp: CommitTimestamp) -> ValueRef<'static> {
    ValueRef::Integer((timestamp.0 / 1000) as i64)
}

/// Returns the value of a [`Placeholder::Chosen`].
pub fn to_chosen_value(sort_key: &[u8]) -> ValueRef<'_> {
    str::from_utf8(sort_key).map_or(ValueRef::Bytes(sort_key), ValueRef::String)
}
