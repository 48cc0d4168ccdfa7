//! Seeded comparisons of the encoded data model with plain maps.

use std::collections::BTreeMap;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use stampede_protocol::operation::{Effect, iterate_operations, validate_operations};
use stampede_protocol::{Comparison, Condition, Row, Scan, Transaction, Value, VersionedRow};

use crate::semantics::apply;

const KEY: (&str, &str, &str) = ("table", "key", "sort");
const FIELD_PATTERN: &str = "[a-cé]{0,2}";

#[derive(Clone, Debug)]
enum Change {
    Set(Value),
    Add(i64),
    Remove,
    Append(Vec<Value>),
}

fn generate_value() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        ".{0,4}".prop_map(Value::from),
        vec(any::<u8>(), 0..200).prop_map(Value::from),
    ];
    scalar.prop_recursive(3, 12, 3, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(Value::List),
            btree_map(FIELD_PATTERN, inner, 0..3).prop_map(Value::Map),
        ]
    })
}

fn generate_changes() -> impl Strategy<Value = Vec<(String, Change)>> {
    let change = prop_oneof![
        generate_value().prop_map(Change::Set),
        any::<i64>().prop_map(Change::Add),
        Just(Change::Remove),
        vec(generate_value(), 0..3).prop_map(Change::Append),
    ];
    btree_map(FIELD_PATTERN, change, 0..6).prop_map(Vec::from_iter).prop_shuffle()
}

/// Interleaves changes with true conditions and lifetimes, whose lengths move the other sections.
fn build_update(transaction: &mut Transaction, changes: &[(String, Change)]) {
    let mut update = transaction.update(KEY);
    for (index, (field, change)) in changes.iter().enumerate() {
        match change {
            Change::Set(value) => update.set(field, value),
            Change::Add(delta) => update.add(field, *delta),
            Change::Remove => update.remove(field),
            Change::Append(items) => update.append(field, items),
        };
        update.set_ttl_ms(1 << (index * 17 % 40));
        (0..30).for_each(|_| _ = update.if_condition(Condition::Exists(true)));
    }
}

fn update_model(
    mut fields: BTreeMap<String, Value>,
    changes: Vec<(String, Change)>,
) -> Option<BTreeMap<String, Value>> {
    for (field, change) in changes {
        let value = match (fields.remove(&field), change) {
            (_, Change::Remove) => continue,
            (_, Change::Set(value)) => value,
            (None, Change::Add(delta)) => Value::Integer(delta),
            (None, Change::Append(items)) => Value::List(items),
            (Some(Value::Integer(old)), Change::Add(delta)) => old.checked_add(delta)?.into(),
            (Some(Value::List(old)), Change::Append(items)) => Value::List([old, items].concat()),
            _ => return None,
        };
        fields.insert(field, value);
    }
    Some(fields)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn row_matches_a_map(fields in vec((FIELD_PATTERN, generate_value()), 0..8)) {
        let row = fields.iter().fold(Row::new(), |row, (name, value)| row.with(name, value));
        prop_assert_eq!(&row, &Row::from_iter(fields.clone()));
        prop_assert_eq!(row.to_ref().to_map(), BTreeMap::from_iter(fields));
    }

    #[test]
    fn update_matches_a_map(
        fields in btree_map(FIELD_PATTERN, generate_value(), 0..6),
        changes in generate_changes(),
    ) {
        let actual = apply(Some(&Row::from_iter(&fields)), |t| build_update(t, &changes));
        prop_assert_eq!(actual.ok().flatten(), update_model(fields, changes).map(Row::from_iter));
    }

    #[test]
    fn corrupted_operations_are_rejected_or_write_valid_rows(
        changes in generate_changes(),
        value in generate_value(),
        corruptions in vec((any::<Index>(), any::<u8>()), 1..3),
    ) {
        let row = Row::new().with("a", &value);
        let mut transaction = Transaction::new();
        transaction.put(KEY, &row).if_field("a", Comparison::Eq, &value);
        transaction.scan("table", "key", &Scan::new().with_prefix("a"));
        build_update(&mut transaction, &changes);
        let mut bytes = transaction.into_bytes();
        for (index, byte) in corruptions {
            *index.get_mut(&mut bytes) = byte;
        }
        let is_valid = validate_operations(&bytes).is_ok();
        for operation in iterate_operations(&bytes) {
            let current = Some(VersionedRow { row: row.to_ref(), version: 1 });
            if let Ok(Effect::Write(written)) = operation.apply(current, &mut Vec::new()) && is_valid {
                prop_assert!(apply(None, |t| _ = t.put(KEY, written)).is_ok());
            }
        }
    }
}
