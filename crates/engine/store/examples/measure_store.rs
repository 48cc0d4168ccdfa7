//! Measures the time per operation, the longest insert and the resident memory of a store.
//!
//! `cargo run --release -p stampede-store --example measure_store -- [ROW_COUNT] [STORE_COUNT]`

use std::hint::black_box;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_store::{Cursor, Key, Record, Store};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VALUE: [u8; 200] = [7; 200];
const INSERT_INTERVAL: Duration = Duration::from_micros(2);
const BATCH_SIZE: usize = 32;
const OPERATION_COUNT: usize = 2_000_000;

fn create_group(number: usize) -> [u8; 22] {
    let mut group = *b"carts/shopper-00000000";
    group[14..].copy_from_slice(&number.to_be_bytes());
    group
}

fn put_row(store: &mut Store, group: &[u8], sort_key: &[u8]) {
    store.put(Record { key: Key { group, sort_key }, version: 100_000, value: &VALUE }, |_| ());
}

fn read_row(store: &mut Store, group: &[u8]) {
    let record = store.get(Key { group, sort_key: &[] }).expect("the row exists");
    black_box(<[u8; 200]>::try_from(record.value).expect("the value is intact"));
}

fn read_resident_bytes() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("the system is Linux");
    statm.split(' ').nth(1).and_then(|pages| pages.parse::<usize>().ok()).unwrap_or(0) * 4096
}

fn measure_time(label: &str, operation_count: usize, run: impl FnOnce()) {
    let start = Instant::now();
    run();
    println!("{label:<40}{:>6} ns", start.elapsed().as_nanos() / operation_count as u128);
}

/// Applies `operate` to random groups below `group_count`, in batches.
fn measure_batches(
    label: &str,
    stores: &mut [Store],
    group_count: usize,
    is_prefetched: bool,
    mut operate: impl FnMut(&mut Store, &[u8]),
) {
    let mut rng = SmallRng::seed_from_u64(label.len() as u64);
    measure_time(label, OPERATION_COUNT, || {
        for _ in 0..OPERATION_COUNT / BATCH_SIZE {
            let batch = [(); BATCH_SIZE].map(|()| rng.random_range(0..group_count));
            let batch = batch.map(|number| (number % stores.len(), create_group(number)));
            if is_prefetched {
                let hashes = batch.map(|(index, group)| (index, stores[index].hash_group(&group)));
                hashes.iter().for_each(|&(index, hash)| stores[index].prefetch_bucket(hash));
                hashes.iter().for_each(|&(index, hash)| stores[index].prefetch_record(hash));
            }
            batch.iter().for_each(|(index, group)| operate(&mut stores[*index], group));
        }
    });
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse().expect("a number"));
    let row_count: usize = arguments.next().unwrap_or(4_000_000);
    let store_count: usize = arguments.next().unwrap_or(1);
    let mut stores: Vec<_> = (0..store_count as u64).map(Store::new).collect();

    stampede_store::start_prefaulting(2).expect("a thread starts");
    stampede_store::avoid_page_fault_stalls();
    std::thread::sleep(Duration::from_secs(1));
    let initial_bytes = read_resident_bytes();
    let (mut total_time, mut longest_insert, mut pause_count) = (Duration::ZERO, Duration::ZERO, 0);
    let load_start = Instant::now();
    for number in 0..row_count {
        while load_start.elapsed() < INSERT_INTERVAL * number as u32 {}
        let start = Instant::now();
        put_row(&mut stores[number % store_count], &create_group(number), &[]);
        let elapsed = start.elapsed();
        total_time += elapsed;
        longest_insert = longest_insert.max(elapsed);
        pause_count += usize::from(elapsed > Duration::from_millis(1));
    }
    println!("insert into new memory: mean {:?}", total_time / row_count as u32);
    let row_bytes = (read_resident_bytes() - initial_bytes) as f64 / row_count as f64;
    println!("longest insert {longest_insert:?}; {pause_count} above 1 ms");
    println!("{row_bytes:.1} resident bytes per row");

    measure_batches("get", &mut stores, row_count, false, read_row);
    measure_batches("get, prefetched", &mut stores, row_count, true, read_row);
    measure_batches("overwrite, prefetched", &mut stores, row_count, true, |store, group| {
        put_row(store, group, &[]);
    });
    measure_batches(
        "delete and insert, prefetched",
        &mut stores,
        row_count,
        true,
        |store, group| {
            store.delete(Key { group, sort_key: &[] }, |_| ());
            put_row(store, group, &[]);
        },
    );
    measure_time("visit", row_count, || {
        for store in &stores {
            store.visit(&mut Cursor::default(), |record| {
                black_box(<[u8; 200]>::try_from(record.value).ok());
                ControlFlow::Continue(())
            });
        }
    });
    let mut order_number = 0u128;
    let mut insert_order = |store: &mut Store, group: &[u8]| {
        order_number += 1;
        put_row(store, group, &order_number.to_be_bytes());
    };
    measure_batches(
        "insert into groups of 10, prefetched",
        &mut stores,
        200_000,
        true,
        &mut insert_order,
    );
    measure_batches("append to one group", &mut stores, 1, false, insert_order);
    let record_count = stores.iter().map(Store::get_record_count).sum();
    measure_time("release", record_count, || {
        stores.iter_mut().for_each(|store| while !store.release_records(1000) {});
    });
    println!("{} MiB resident after release", read_resident_bytes() >> 20);
}
