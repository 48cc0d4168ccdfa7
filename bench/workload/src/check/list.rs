//! Infers dependencies from lists: the longest read of a list gives the order of its appends.

use std::collections::BTreeMap;

use super::graph::{Dependency, DependencyGraph, Write};
use super::report::{AnomalyKind, Findings, Violation};
use crate::history::{History, Key, MicroOperation, TransactionIndex};

struct Append {
    writer: TransactionIndex,
    /// The element that the same transaction appended to the list before this one.
    previous_element: Option<i64>,
}

/// A read whose result must fit the serial order.
struct Read<'a> {
    reader: TransactionIndex,
    elements: &'a [i64],
    /// The length of `elements` without the reader's own appends.
    external_length: usize,
}

#[derive(Default)]
struct List<'a> {
    appends: BTreeMap<i64, Append>,
    reads: Vec<Read<'a>>,
}

/// Adds the dependencies of every list to `graph`, and reports the reads that are malformed.
pub(super) fn add_dependencies(
    history: &History,
    graph: &mut DependencyGraph,
    findings: &mut Findings,
) {
    for (key, list) in index_lists(history, findings) {
        match list.find_order(history) {
            Ok(order) => list.add_dependencies(history, key, order, graph),
            Err((kind, involved, message)) => {
                findings.add(
                    kind,
                    &involved,
                    format!("List {}: {message}.", history.format_scalar(key)),
                );
            }
        }
    }
}

fn index_lists<'a>(history: &'a History, findings: &mut Findings) -> BTreeMap<Key, List<'a>> {
    let mut lists = BTreeMap::<Key, List>::new();
    for (index, transaction) in history.get_transactions().iter().enumerate() {
        let mut own_appends = BTreeMap::<Key, Vec<i64>>::new();
        for (operation_index, operation) in transaction.operations.iter().enumerate() {
            match *operation {
                MicroOperation::Append { key, element } => {
                    let own_elements = own_appends.entry(key).or_default();
                    let append =
                        Append { writer: index, previous_element: own_elements.last().copied() };
                    own_elements.push(element);
                    let list = lists.entry(key).or_default();
                    if let Some(Append { writer, .. }) = list.appends.insert(element, append) {
                        let element = history.format_scalar(element);
                        let message = format!("T{writer} and T{index} both append {element}.");
                        findings.add(AnomalyKind::AmbiguousWrite, &[writer, index], message);
                    }
                }
                MicroOperation::ReadList { key, ref elements }
                    if transaction.has_result(operation_index) =>
                {
                    let own_elements = own_appends.get(&key).map_or(&[][..], Vec::as_slice);
                    if let Some(external) = elements.strip_suffix(own_elements) {
                        let elements =
                            if transaction.outcome.is_aborted() { external } else { elements };
                        let read =
                            Read { reader: index, elements, external_length: external.len() };
                        lists.entry(key).or_default().reads.push(read);
                    } else {
                        let key = history.format_scalar(key);
                        let message = format!(
                            "T{index}'s read of list {key} does not end with its own appends."
                        );
                        findings.add(AnomalyKind::InternalInconsistency, &[index], message);
                    }
                }
                _ => {}
            }
        }
    }
    lists
}

impl<'a> List<'a> {
    /// Returns the longest read, after checking that it is well-formed and extends all the others.
    fn find_order(&self, history: &History) -> Result<&'a [i64], Violation> {
        let Some(longest) = self.reads.iter().max_by_key(|read| read.elements.len()) else {
            return Ok(&[]);
        };
        let mut positions = BTreeMap::new();
        for (position, &element) in longest.elements.iter().enumerate() {
            let reader = longest.reader;
            let describe = |defect: &str| {
                format!("T{reader} read element {}, which {defect}", history.format_scalar(element))
            };
            let Some(&Append { writer, previous_element }) = self.appends.get(&element) else {
                return Err((AnomalyKind::GarbageRead, vec![reader], describe("nobody appended")));
            };
            let (kind, defect) = if history.get_transactions()[writer].outcome.is_aborted() {
                (AnomalyKind::AbortedRead, format!("the aborted T{writer} appended"))
            } else if positions.insert(element, position).is_some() {
                (AnomalyKind::MisappliedWrite, "appears twice".to_owned())
            } else if previous_element.is_some_and(|previous| !positions.contains_key(&previous)) {
                (AnomalyKind::MisappliedWrite, format!("lacks T{writer}'s earlier append"))
            } else {
                continue;
            };
            return Err((kind, vec![reader, writer], describe(&defect)));
        }
        for &Read { reader, elements, external_length } in &self.reads {
            if !longest.elements.starts_with(elements) {
                let other = longest.reader;
                let message = format!("T{reader}'s read is not a prefix of T{other}'s");
                return Err((AnomalyKind::IncompatibleOrder, vec![reader, other], message));
            }
            // An own element further from the end forms a cycle with the writers that follow it.
            let last_external = elements[..external_length].last();
            if last_external.is_some_and(|element| self.appends[element].writer == reader) {
                let message = format!("T{reader} read an element before appending it");
                return Err((AnomalyKind::InternalInconsistency, vec![reader], message));
            }
        }
        Ok(longest.elements)
    }

    fn add_dependencies(
        &self,
        history: &History,
        key: Key,
        order: &[i64],
        graph: &mut DependencyGraph,
    ) {
        let get_writer = |element: i64| self.appends[&element].writer;
        let get_write = |element| Write::Append { key, element };
        let mut sorted_order = order.to_vec();
        sorted_order.sort_unstable();
        let unobserved: Vec<i64> = (self.appends.keys().copied())
            .filter(|element| sorted_order.binary_search(element).is_err())
            .filter(|&element| {
                !history.get_transactions()[get_writer(element)].outcome.is_aborted()
            })
            .collect();
        // The elements that can directly follow the first `length` elements.
        let get_successors = |length: usize| order.get(length..=length).unwrap_or(&unobserved);
        for (position, &element) in order.iter().enumerate() {
            for &next in get_successors(position + 1) {
                let cause = Dependency::WriteWrite(get_write(next));
                graph.add(get_writer(element), get_writer(next), cause);
            }
        }
        for read in &self.reads {
            if let Some(&last) = order[..read.external_length].last() {
                graph.add(get_writer(last), read.reader, Dependency::WriteRead(get_write(last)));
            }
            for &next in get_successors(read.external_length) {
                graph.add(read.reader, get_writer(next), Dependency::ReadWrite(get_write(next)));
            }
        }
    }
}
