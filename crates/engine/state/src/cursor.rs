//! A pass over the state that writes may interleave with.

use std::ops::{ControlFlow, Range};

use stampede_protocol::mutation::Space;
use stampede_protocol::table_scan::encode_table_prefix;
use stampede_store::{Cursor, Key, Record, Store};

use crate::key_table::Fingerprint;
use crate::spaces::{STORE_SPACES, get_store_index};
use crate::stores::Stores;

/// A position in a pass over the buffered changes, the packed keys, and then the records of all stores but the
/// expiry index.
#[derive(Default)]
pub(crate) struct StateCursor {
    /// The unvisited ones of the buffered changes that the first step has found.
    change_sequences: Option<Vec<Range<u64>>>,
    last_key: Option<Fingerprint>,
    has_passed_keys: bool,
    space_index: usize,
    cursor: Cursor,
    /// Unless it is empty, the pass needs only the rows whose groups start with one of these.
    table_prefixes: Vec<Vec<u8>>,
}

impl StateCursor {
    /// Returns a pass over the metadata and the rows of `tables`. It also yields the placeholders of
    /// [`Store::visit_tables`].
    pub fn from_tables(tables: &[String]) -> Self {
        let table_prefixes =
            tables.iter().map(|name| encode_table_prefix(name.as_bytes())).collect();
        Self {
            change_sequences: Some(Vec::new()),
            has_passed_keys: true,
            table_prefixes,
            ..Self::default()
        }
    }

    /// Continues the pass until `visitor` returns false. Returns whether the pass is complete.
    pub fn visit_records(
        &mut self,
        Stores { changes, keys, stores, .. }: &Stores,
        mut visitor: impl FnMut(Space, Record<'_>) -> bool,
    ) -> bool {
        let sequences = self.change_sequences.get_or_insert_with(|| changes.list_sequences());
        let mut records =
            sequences.iter_mut().flatten().filter_map(|sequence| changes.find_record(sequence));
        if !records.all(|record| visitor(Space::Metadata, record)) {
            return false;
        }
        if !self.has_passed_keys {
            let last_key = keys
                .iterate_after(self.last_key)
                .find(|key| !visitor(Space::Rows, key.to_record()));
            if let Some(key) = last_key {
                self.last_key = Some(key.get_fingerprint());
                return false;
            }
            self.has_passed_keys = true;
        }
        while let space = STORE_SPACES[self.space_index]
            && space != Space::Expiry
        {
            let visit_record = |record: Record| {
                if visitor(space, record) {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            };
            let (store, tables) = (&stores[self.space_index], &self.table_prefixes);
            let is_complete = if tables.is_empty() || space == Space::Metadata {
                store.visit(&mut self.cursor, visit_record)
            } else {
                space != Space::Rows || store.visit_tables(tables, &mut self.cursor, visit_record)
            };
            if !is_complete {
                return false;
            }
            self.space_index += 1;
            self.cursor = Cursor::default();
        }
        true
    }

    /// See [`Store::skip_later_appends`].
    pub fn skip_later_appends(&mut self, stores: &[Store]) {
        stores[self.space_index].skip_later_appends(&mut self.cursor);
    }

    /// Returns whether the pass will not visit the buffered change `sequence`.
    pub fn has_passed_change(&self, sequence: u64) -> bool {
        self.change_sequences
            .as_ref()
            .is_some_and(|ranges| !ranges.iter().any(|range| range.contains(&sequence)))
    }

    /// Returns whether the pass is beyond the packed key with `fingerprint`.
    pub fn has_passed_key(&self, fingerprint: Fingerprint) -> bool {
        self.has_passed_keys || Some(fingerprint) <= self.last_key
    }

    /// Returns whether the pass is beyond `key` of `store`, which holds `space`.
    pub fn has_passed(&self, space: Space, store: &Store, key: Key<'_>) -> bool {
        let space_index = get_store_index(space);
        space_index < self.space_index
            || space_index == self.space_index && store.has_passed(&self.cursor, key)
    }
}
