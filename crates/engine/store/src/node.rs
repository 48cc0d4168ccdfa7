//! The nodes of the B+ tree that orders a group of several records.
//!
//! A node is one exactly sized [`Block`] that is rebuilt when it gains or loses a child. It holds
//! the group and the sort keys of its children, so a search reads no record but the one it finds.
//! The block's key is the group, its version is the node's height, and its value is
//! `[end offset of each key: u32][keys]`.

use std::cmp::Ordering;
use std::ops::Range;

use crate::block::Block;
use crate::bytes::compare_keys;
use crate::record::{Key, Record};

/// A node with more children is split.
pub(crate) const MAX_CHILD_COUNT: usize = 32;
const OFFSET_BYTES: usize = size_of::<u32>();

/// A decoded node, which has at least one child.
///
/// In a leaf, child `i` is the record with key `i`; the key in the record's own block is ignored.
/// In an inner node, key `i` separates child `i` from child `i - 1`, and key 0 is ignored.
#[derive(Clone, Copy)]
pub(crate) struct Node<'a> {
    pub(crate) group: &'a [u8],
    /// 0 for a leaf.
    pub(crate) height: u64,
    end_offsets: &'a [[u8; OFFSET_BYTES]],
    keys: &'a [u8],
    children: &'a [Option<Block>],
}

/// A child with its key.
pub(crate) type Entry<'a> = (&'a [u8], Block);

impl<'a> Node<'a> {
    #[inline(always)]
    pub(crate) fn decode(block: &'a Block) -> Self {
        let (content, children) = (block.get_record(), block.get_children());
        let (end_offsets, keys) = content.value.split_at(children.len() * OFFSET_BYTES);
        let end_offsets = end_offsets.as_chunks().0;
        Self { group: content.key.group, height: content.version, end_offsets, keys, children }
    }

    #[inline]
    pub(crate) fn get_child_count(&self) -> usize {
        self.children.len()
    }

    #[inline(always)]
    pub(crate) fn get_child(&self, index: usize) -> &'a Block {
        self.children[index].as_ref().expect("a node has no absent child")
    }

    #[inline(always)]
    pub(crate) fn get_key(&self, index: usize) -> &'a [u8] {
        self.get_key_bytes(index..index + 1)
    }

    /// Returns record `index` of a leaf.
    #[inline(always)]
    pub(crate) fn get_record(&self, index: usize) -> Record<'a> {
        let key = Key { group: self.group, sort_key: self.get_key(index) };
        Record { key, ..self.get_child(index).get_record() }
    }

    /// Returns the number of keys that satisfy `is_before`, which holds for a prefix of the keys.
    /// The ignored key of an inner node is not counted, so there the result is a child index.
    #[inline]
    pub(crate) fn count_keys(&self, is_before: impl Fn(&[u8]) -> bool) -> usize {
        let ignored_count = usize::from(self.height > 0);
        let (mut low, mut high) = (ignored_count, self.get_child_count());
        while low < high {
            let middle = (low + high) / 2;
            if is_before(self.get_key(middle)) { low = middle + 1 } else { high = middle }
        }
        low - ignored_count
    }

    /// Returns the index of `sort_key` in a leaf, or the index at which to insert it.
    #[inline]
    pub(crate) fn find_key(&self, sort_key: &[u8]) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.get_child_count());
        while low < high {
            let middle = (low + high) / 2;
            match compare_keys(self.get_key(middle), sort_key) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    /// Returns the index of the child of an inner node that covers `sort_key`.
    #[inline]
    pub(crate) fn find_child(&self, sort_key: &[u8]) -> usize {
        self.count_keys(|key| compare_keys(key, sort_key).is_le())
    }

    #[inline]
    fn get_start_offset(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |index| u32::from_ne_bytes(self.end_offsets[index]) as usize)
    }

    #[inline]
    fn get_key_bytes(&self, range: Range<usize>) -> &'a [u8] {
        &self.keys[self.get_start_offset(range.start)..self.get_start_offset(range.end)]
    }

    /// Allocates a childless copy with the keys in `head`, then `middle`, then those in `tail`.
    fn copy_keys(&self, head: Range<usize>, middle: Option<&[u8]>, tail: Range<usize>) -> Block {
        let mut end_offsets = [[0; OFFSET_BYTES]; MAX_CHILD_COUNT + 1];
        let (mut child_count, mut end_offset) = (0, 0);
        let mut append_offsets = |old_offsets: &[[u8; OFFSET_BYTES]], old_start: usize| {
            let shift = u32::wrapping_sub(end_offset, old_start as u32);
            let shift_offset =
                |old: &[u8; OFFSET_BYTES]| u32::from_ne_bytes(*old).wrapping_add(shift);
            for (new, old) in end_offsets[child_count..].iter_mut().zip(old_offsets) {
                *new = shift_offset(old).to_ne_bytes();
            }
            end_offset = old_offsets.last().map_or(end_offset, shift_offset);
            child_count += old_offsets.len();
        };
        append_offsets(&self.end_offsets[head.clone()], self.get_start_offset(head.start));
        append_offsets(middle.map(|key| (key.len() as u32).to_ne_bytes()).as_slice(), 0);
        append_offsets(&self.end_offsets[tail.clone()], self.get_start_offset(tail.start));
        let parts = [
            end_offsets[..child_count].as_flattened(),
            self.get_key_bytes(head),
            middle.unwrap_or_default(),
            self.get_key_bytes(tail),
        ];
        Block::new(Key { group: self.group, sort_key: &[] }, self.height, &parts, child_count)
    }
}

/// Allocates a node with one child, which is absent until the caller sets it.
pub(crate) fn create_node(group: &[u8], height: u64, key: &[u8]) -> Block {
    Node { group, height, end_offsets: &[], keys: &[], children: &[] }.copy_keys(
        0..0,
        Some(key),
        0..0,
    )
}

#[inline]
pub(crate) fn get_child_mut(node: &mut Block, index: usize) -> &mut Block {
    node.get_children_mut()[index].as_mut().expect("a node has no absent child")
}

/// Replaces the children in `range` by `entry`. At least one child must remain.
pub(crate) fn splice_children(block: &mut Block, range: Range<usize>, entry: Option<Entry>) {
    let node = Node::decode(block);
    let (key, child) = entry.unzip();
    let rebuilt = node.copy_keys(0..range.start, key, range.end..node.get_child_count());
    let old_block = block.replace(rebuilt);
    old_block.move_children(range.clone(), block);
    if child.is_some() {
        block.get_children_mut()[range.start] = child;
    }
}

/// Moves the upper half of the children to a new node if there are too many, and returns it.
pub(crate) fn split_if_full(block: &mut Block) -> Option<Block> {
    let child_count = block.get_children().len();
    (child_count > MAX_CHILD_COUNT).then(|| {
        let upper_range = child_count / 2..child_count;
        let mut sibling = Node::decode(block).copy_keys(upper_range.clone(), None, 0..0);
        sibling
            .get_children_mut()
            .swap_with_slice(&mut block.get_children_mut()[upper_range.clone()]);
        splice_children(block, upper_range, None);
        sibling
    })
}
