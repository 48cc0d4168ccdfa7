//! The records of one group: a single record block, or the root of a B+ tree.
//!
//! Nodes are exactly sized, so sparse ones waste no memory and are removed only when empty.

use std::ops::{Bound, RangeBounds};

use crate::block::Block;
use crate::bytes::is_equal;
use crate::compaction::Compaction;
use crate::node::{
    MAX_CHILD_COUNT, Node, create_node, get_child_mut, splice_children, split_if_full,
};
use crate::record::{Key, Record};

/// Bounds on sort keys.
pub type SortKeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// How many records ahead a scan prefetches.
const PREFETCH_DISTANCE: usize = 4;

#[inline(always)]
pub(crate) fn get_record<'a>(root: &'a Block, sort_key: &[u8]) -> Option<Record<'a>> {
    if root.is_record() {
        return Some(root.get_record()).filter(|record| is_equal(record.key.sort_key, sort_key));
    }
    get_from_tree(root, sort_key)
}

/// Returns the block of the record with `sort_key`.
#[inline(always)]
pub(crate) fn find_block_mut<'a>(
    mut block: &'a mut Block,
    sort_key: &[u8],
) -> Option<&'a mut Block> {
    if block.is_record() {
        return is_equal(block.get_record().key.sort_key, sort_key).then_some(block);
    }
    while !block.is_record() {
        let node = Node::decode(block);
        let index = if node.height > 0 {
            node.find_child(sort_key)
        } else {
            node.find_key(sort_key).ok()?
        };
        block = get_child_mut(block, index);
    }
    Some(block)
}

fn get_from_tree<'a>(root: &'a Block, sort_key: &[u8]) -> Option<Record<'a>> {
    find_in_tree(root, sort_key).map(|(leaf, index)| leaf.get_record(index))
}

/// Returns the leaf that holds `sort_key`, and the index of its record.
#[inline(always)]
fn find_in_tree<'a>(root: &'a Block, sort_key: &[u8]) -> Option<(Node<'a>, usize)> {
    let mut node = Node::decode(root);
    while node.height > 0 {
        node = Node::decode(node.get_child(node.find_child(sort_key)));
    }
    node.find_key(sort_key).ok().map(|index| (node, index))
}

/// Returns whether the record with `sort_key` is present and marked.
pub(crate) fn has_mark(root: &Block, sort_key: &[u8]) -> bool {
    if root.is_record() {
        return root.has_mark() && get_record(root, sort_key).is_some();
    }
    find_in_tree(root, sort_key).is_some_and(|(leaf, index)| leaf.get_child(index).has_mark())
}

/// Inserts or overwrites `record`, after passing its before-image to `on_replace`.
#[inline(always)]
pub(crate) fn put_record(
    root: &mut Block,
    record: Record,
    on_replace: impl FnOnce(Option<Record>),
) {
    let existing = root.get_record();
    if root.is_record() && is_equal(existing.key.sort_key, record.key.sort_key) {
        on_replace(Some(existing));
        root.overwrite(record.version, record.value);
    } else {
        put_in_tree(root, record, on_replace);
    }
}

#[inline(never)]
fn put_in_tree(root: &mut Block, record: Record, on_replace: impl FnOnce(Option<Record>)) {
    if root.is_record() {
        let leaf = create_node(record.key.group, 0, root.get_record().key.sort_key);
        push_down_root(root, leaf);
    }
    put_in_subtree(root, record, on_replace);
    if root.get_children().len() > MAX_CHILD_COUNT {
        let parent = create_node(record.key.group, Node::decode(root).height + 1, &[]);
        push_down_root(root, parent);
        split_child_if_full(root, 0);
    }
}

/// Makes `new_root` the root, with the previous root as its only child.
fn push_down_root(root: &mut Block, new_root: Block) {
    let old_root = root.replace(new_root);
    root.get_children_mut()[0] = Some(old_root);
}

fn put_in_subtree(block: &mut Block, record: Record, on_replace: impl FnOnce(Option<Record>)) {
    let (node, sort_key) = (Node::decode(block), record.key.sort_key);
    if node.height > 0 {
        let index = node.find_child(sort_key);
        put_in_subtree(get_child_mut(block, index), record, on_replace);
        return split_child_if_full(block, index);
    }
    match node.find_key(sort_key) {
        Ok(index) => {
            on_replace(Some(node.get_record(index)));
            get_child_mut(block, index).overwrite(record.version, record.value);
        }
        Err(index) => {
            on_replace(None);
            let child = Block::from_record(Record { key: Key::default(), ..record });
            splice_children(block, index..index, Some((sort_key, child)));
        }
    }
}

fn split_child_if_full(parent: &mut Block, index: usize) {
    if let Some(sibling) = split_if_full(get_child_mut(parent, index)) {
        let separator = Node::decode(&sibling).get_key(0).to_vec();
        splice_children(parent, index + 1..index + 1, Some((&separator, sibling)));
    }
}

/// Deletes the record with `sort_key`, after passing it to `on_delete`. Returns `true` if it was
/// the only record in `block`, which the caller must then drop.
#[inline(always)]
pub(crate) fn delete_record(
    block: &mut Block,
    sort_key: &[u8],
    on_delete: impl FnOnce(Option<Record>),
) -> bool {
    if block.is_record() {
        let existing = get_record(block, sort_key);
        on_delete(existing);
        return existing.is_some();
    }
    delete_from_subtree(block, sort_key, on_delete)
}

fn delete_from_subtree(
    block: &mut Block,
    sort_key: &[u8],
    on_delete: impl FnOnce(Option<Record>),
) -> bool {
    let node = Node::decode(block);
    let (height, child_count) = (node.height, node.get_child_count());
    let removed_index = if height > 0 {
        let index = node.find_child(sort_key);
        delete_from_subtree(get_child_mut(block, index), sort_key, on_delete).then_some(index)
    } else {
        let index = node.find_key(sort_key).ok();
        on_delete(index.map(|index| node.get_record(index)));
        index
    };
    match removed_index {
        None => {}
        Some(_) if child_count == 1 => return true,
        // An inner node is replaced by its last child, so that a drained tree becomes shallow.
        Some(index) if child_count == 2 && height > 0 => {
            let survivor = block.get_children_mut()[1 - index].take();
            block.replace(survivor.expect("a node has no absent child"));
        }
        Some(index) => splice_children(block, index..index + 1, None),
    }
    false
}

/// Passes the blocks under `block` to `compaction`, from the first record after `last_sort_key`. If
/// `byte_budget` ends, returns the sort key of the last visited record.
pub(crate) fn compact_subtree(
    block: &mut Block,
    mut last_sort_key: Option<&[u8]>,
    compaction: &Compaction,
    byte_budget: &mut usize,
) -> Option<Vec<u8>> {
    compaction.visit_block(block, byte_budget);
    if block.is_record() {
        let sort_key = block.get_record().key.sort_key;
        return (*byte_budget == 0 && last_sort_key.is_none()).then(|| sort_key.to_vec());
    }
    let node = Node::decode(block);
    let first_index = last_sort_key.map_or(0, |last| node.count_keys(|key| key <= last));
    let is_leaf = node.height == 0;
    (first_index..node.get_child_count()).find_map(|index| {
        let child = get_child_mut(block, index);
        if !is_leaf {
            return compact_subtree(child, last_sort_key.take(), compaction, byte_budget);
        }
        compaction.visit_block(child, byte_budget);
        (*byte_budget == 0).then(|| Node::decode(block).get_key(index).to_vec())
    })
}

/// An iterator over the records of one group whose sort keys are in a range.
pub(crate) struct Scan<'a, 'range> {
    range: SortKeyRange<'range>,
    is_reverse: bool,
    position: Position<'a>,
}

enum Position<'a> {
    Single(&'a Block),
    Tree { root: &'a Block, leaf: Node<'a>, index: usize },
    Finished,
}

impl<'a, 'range> Scan<'a, 'range> {
    #[inline]
    pub(crate) fn new(
        root: Option<&'a Block>,
        range: SortKeyRange<'range>,
        is_reverse: bool,
    ) -> Self {
        let position = match root {
            None => Position::Finished,
            Some(root) if root.is_record() => Position::Single(root),
            Some(root) => {
                Position::seek(root, if is_reverse { range.1 } else { range.0 }, is_reverse)
            }
        };
        Self { range, is_reverse, position }
    }
}

impl<'a> Position<'a> {
    /// Returns the position of the first record within `bound`, in the direction of the scan.
    fn seek(root: &'a Block, bound: Bound<&[u8]>, is_reverse: bool) -> Self {
        let Some((leaf, index)) = seek_leaf(Node::decode(root), bound, is_reverse) else {
            return Self::Finished;
        };
        for distance in 0..PREFETCH_DISTANCE {
            prefetch_child(&leaf, advance_index(index, distance, is_reverse));
        }
        Self::Tree { root, leaf, index }
    }
}

fn seek_leaf<'a>(
    node: Node<'a>,
    bound: Bound<&[u8]>,
    is_reverse: bool,
) -> Option<(Node<'a>, usize)> {
    let key_count = node.count_keys(|key| match (bound, is_reverse) {
        (Bound::Unbounded, _) => is_reverse,
        (Bound::Included(limit), false) | (Bound::Excluded(limit), true) => key < limit,
        (Bound::Excluded(limit), false) | (Bound::Included(limit), true) => key <= limit,
    });
    if node.height == 0 {
        let index = key_count.wrapping_sub(usize::from(is_reverse));
        return (index < node.get_child_count()).then_some((node, index));
    }
    // If the covering child has no record within the bound, its neighbor has.
    [key_count, advance_index(key_count, 1, is_reverse)]
        .into_iter()
        .filter(|&index| index < node.get_child_count())
        .find_map(|index| seek_leaf(Node::decode(node.get_child(index)), bound, is_reverse))
}

/// Moves `index` in the direction of a scan. A result below 0 wraps, and so is out of range.
#[inline]
fn advance_index(index: usize, distance: usize, is_reverse: bool) -> usize {
    if is_reverse { index.wrapping_sub(distance) } else { index + distance }
}

#[inline]
fn prefetch_child(leaf: &Node, index: usize) {
    if index < leaf.get_child_count() {
        leaf.get_child(index).prefetch();
    }
}

impl<'a> Iterator for Scan<'a, '_> {
    type Item = Record<'a>;

    #[inline]
    fn next(&mut self) -> Option<Record<'a>> {
        let record = match &mut self.position {
            Position::Finished => return None,
            Position::Single(block) => {
                let record = block.get_record();
                self.position = Position::Finished;
                record
            }
            Position::Tree { root, leaf, index } => {
                let record = leaf.get_record(*index);
                prefetch_child(leaf, advance_index(*index, PREFETCH_DISTANCE, self.is_reverse));
                *index = advance_index(*index, 1, self.is_reverse);
                if *index >= leaf.get_child_count() {
                    let bound = Bound::Excluded(record.key.sort_key);
                    self.position = Position::seek(root, bound, self.is_reverse);
                }
                record
            }
        };
        if RangeBounds::<[u8]>::contains(&self.range, record.key.sort_key) {
            return Some(record);
        }
        self.position = Position::Finished;
        None
    }
}
