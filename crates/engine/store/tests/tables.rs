//! Passes over the records of chosen tables.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use stampede_store::{Cursor, Key, Record, Store};

fn put_group(store: &mut Store, table: &str, number: usize, record_count: u8) {
    let group = [&[table.len() as u8], table.as_bytes(), &number.to_le_bytes()].concat();
    for sort_key in 0..record_count {
        let key = Key { group: &group, sort_key: &[sort_key] };
        store.put(Record { key, version: 1, value: b"row" }, |_| ());
    }
}

#[test]
fn pass_visits_each_record_of_its_tables_once_and_loads_few_other_groups() {
    let mut other_count = 0;
    for seed in 0..32 {
        let mut store = Store::new(seed);
        for number in 0..3000 {
            put_group(&mut store, "orders", number, 2);
            put_group(&mut store, "stock", number % 50, 1);
            put_group(&mut store, "carts", number % 2, (number / 100) as u8 + 1);
        }
        let (mut cursor, mut keys) = (Cursor::default(), BTreeSet::new());
        while !store.visit_tables(&[b"\x05stock", b"\x05carts"], &mut cursor, |record| {
            let Record { key: Key { group, sort_key }, value, .. } = record;
            assert_eq!(value.is_empty(), group.starts_with(b"\x06orders"));
            other_count += usize::from(value.is_empty());
            assert!(value.is_empty() || keys.insert([group, sort_key].concat()));
            ControlFlow::Break(())
        }) {}
        assert_eq!(keys.len(), 50 + 2 * 30, "seed {seed}");
    }
    assert!(other_count < 32 * 3000 / 4, "{other_count} other groups were loaded");
}
