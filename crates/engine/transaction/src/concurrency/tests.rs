//! The lock manager by itself, without the tick that would hide a missed wake-up.

use stampede_partition::execution::Source;
use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::PartitionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Scan, Transaction};
use stampede_state::PartitionState;

use super::*;
use crate::slots::Slot;

/// A participant whose rank and slot are both `number`.
struct Contender {
    number: u32,
    transaction: Transaction,
    held: HeldLocks,
    waiter: Option<WaiterId>,
}

impl Contender {
    fn new(number: u32, add_operations: impl FnOnce(&mut Transaction)) -> Self {
        let mut transaction = Transaction::new();
        add_operations(&mut transaction);
        Self { number, transaction, held: HeldLocks::default(), waiter: None }
    }

    /// Takes the locks, or else queues for them. Returns whether it took them.
    fn request_locks(&mut self, locks: &mut LockManager) -> bool {
        let (state, mut results) = (PartitionState::new(1), Vec::new());
        let source = Source {
            rows: state.get_store(Space::Rows),
            keys: state.get_keys(),
            key_retention: Default::default(),
            write_version: 1,
            clock_ms: 0,
            overdue_ranges: &Default::default(),
            is_intent: false,
            is_budget_exhausted: false,
        };
        let mut execution = Execution::new(&mut results);
        execution.run_operations(&source, self.transaction.as_bytes()).unwrap();
        let (partition, slot) = (PartitionId(0), Slot(self.number));
        let rank = Rank::new(self.number.into(), partition, AttemptId { issuer: 1, number: 1 });
        let requester = Requester { partition, rank, keeps_locks: true, ..Requester::default() };
        let is_free = locks.test_execution(&mut execution, &requester) == Verdict::Free;
        if is_free {
            locks.acquire_locks(
                &execution,
                &requester,
                Holder::Intent(slot, Default::default()),
                &mut self.held,
            );
            locks.remove_waiter(&mut self.waiter);
        } else {
            let job = Job { partition, slot, kind: JobKind::ResumeIntent };
            let waiter = locks.enqueue_waiter(&mut self.waiter, &execution, requester, job, false);
            locks.block_waiter(waiter);
        }
        locks.check_invariants();
        is_free
    }
}

/// Returns the numbers of the woken contenders, and of the wounded ones.
fn drain_jobs(locks: &mut LockManager) -> [Vec<u32>; 2] {
    let mut numbers = [Vec::new(), Vec::new()];
    while let Some(job) = locks.poll_job() {
        numbers[usize::from(matches!(job.kind, JobKind::WoundIntent))].push(job.slot.0);
    }
    numbers
}

#[test]
fn release_wakes_only_the_waiters_before_the_next_conflict() {
    let mut locks = LockManager::default();
    let mut contenders = [1, 2, 3, 4, 5, 0].map(|number| {
        Contender::new(number, |transaction| match number {
            0 | 1 | 4 => _ = transaction.put(("stock", "boots"), &Row::new()),
            _ => transaction.get(("stock", "boots")),
        })
    });
    let granted: Vec<_> =
        contenders[..5].iter_mut().map(|contender| contender.request_locks(&mut locks)).collect();
    assert_eq!(granted, [true, false, false, false, false]);
    assert!(drain_jobs(&mut locks).iter().all(Vec::is_empty));
    locks.release_locks(&mut contenders[0].held);
    assert_eq!(drain_jobs(&mut locks), [vec![2, 3], vec![]]);
    assert!(contenders[1].request_locks(&mut locks) && contenders[2].request_locks(&mut locks));
    locks.remove_waiter(&mut contenders[3].waiter);
    assert_eq!(drain_jobs(&mut locks), [vec![5], vec![]]);
    assert!(!contenders[5].request_locks(&mut locks));
    assert_eq!(drain_jobs(&mut locks), [vec![], vec![2, 3]]);
}

#[test]
fn many_scans_take_few_locks_and_still_block_an_insert() {
    let mut locks = LockManager::default();
    let create_scanner = |number| {
        Contender::new(number, |transaction| {
            for index in 0..4000 {
                transaction.scan(
                    "orders",
                    "ann",
                    &Scan::new().with_prefix(format!("{number}-{index}-")),
                );
            }
        })
    };
    let mut scanners: Vec<_> = (0..32).map(create_scanner).collect();
    assert!(scanners.iter_mut().all(|scanner| scanner.request_locks(&mut locks)));
    assert!(locks.table.iterate_locks().count() <= 33);
    let mut inserter = Contender::new(32, |transaction| {
        transaction.insert(("orders", "ann", "31-3999-order"), &Row::new());
    });
    assert!(!inserter.request_locks(&mut locks));
    for scanner in &mut scanners {
        assert!(drain_jobs(&mut locks).iter().all(Vec::is_empty));
        locks.release_locks(&mut scanner.held);
    }
    assert_eq!(drain_jobs(&mut locks), [vec![32], vec![]]);
}
