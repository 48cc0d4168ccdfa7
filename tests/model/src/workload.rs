//! The transactions that a schedule runs.

use std::rc::Rc;

use crate::Clause;
use crate::model::Model;
use crate::transaction::{Kind, Operation, Transaction};

/// `|` separates concurrent chains, and `,` consecutive transactions. The first row selects the home. In a
/// transaction with locks, `a` adds, `p` puts, `g` gets, `f` subtracts 1 more than the initial stock, and `k`
/// restocks. `r` is a get of a read without locks.
pub(crate) const SCENARIOS: &[&str] = &[
    "a1,a0|r0r1",
    "a1a0,a0|r0",
    "a2a1,a0|r0r1",
    "a2,g1a4|p1a0|r0r2",
    "p2,a0|a1g2|r0r1",
    "a2,a0|a1|r0r1|r1r2",
    "a1a0,r0",
    "p0|a1g0|r0r1",
    "a0,a1,a2,a0,a1,r0r1r2",
    "a0,a1a2|r0r2",
    "a1,f0|k0|r0r1",
    "a1,a2f0|k0|r0r1",
    "a1,g0|p0|r0r1",
    "a0|a0|a0|a0|a0,r0",
    "a0,r0,a1,r1,a2,r2",
    "a2,a1|a0g1|r0r2",
    "a2,r0|a0|r0r2",
    "a1a0|r0r1",
    "a1a0|r0,r1",
    "a1,a2f0|k0|r0r1",
    "a1a0|a1a0|r0|r0r1",
];

impl Model {
    pub fn draw_chains(&self) -> Vec<Vec<Rc<Transaction>>> {
        let has_scenario = self.draw_chance(65) || self.is_focused;
        let scenarios = if self.is_focused { &["r0r1|a1a0"] } else { SCENARIOS };
        let scenario = if has_scenario { self.choose_item(scenarios) } else { "" };
        let mut chains: Vec<Vec<String>> = scenario
            .split('|')
            .map(|chain| chain.split_terminator(',').map(String::from).collect())
            .collect();
        let (letters, row_limit) =
            (self.choose_item(&["a", "aapg"]).as_bytes(), 2 + self.draw_below(4));
        for _ in 0..if has_scenario { self.choose_item(&[0, 0, 2]) } else { 4 + self.draw_below(7) }
        {
            let (is_read, mut text) = (self.draw_chance(35), String::new());
            for _ in 0..self.choose_item(&[1, 1, 2, 2, 3]) {
                let digit = char::from(b'0' + self.draw_below(row_limit) as u8);
                if !text.contains(digit) {
                    text.extend([
                        if is_read { 'r' } else { self.choose_item(letters).into() },
                        digit,
                    ]);
                }
            }
            if self.draw_chance(50) { chains[0].push(text) } else { chains.push(vec![text]) }
        }
        let amounts = self.choose_item(&[&[-1][..], &[-1, -2, -3, 5], &[-1, -2, -4, 8]]);
        let weak_percent = self.choose_item(&[0, 0, 60]);
        let mut number = 0;
        let mut parse_transaction = |text: &String| {
            let parse_operation = |pair: &[u8]| {
                let operation = match pair[0] {
                    b'a' => Operation::Add(self.choose_item(amounts)),
                    b'f' => Operation::Add(-self.initial_stock - 1),
                    b'k' => Operation::Add(20),
                    b'p' => Operation::Put(self.choose_item(&[1, 100, 200])),
                    _ => Operation::Get,
                };
                (usize::from(pair[1] - b'0'), operation)
            };
            let kind = match text.starts_with('r') {
                false => Kind::Locking,
                true if self.draw_chance(weak_percent) => {
                    self.choose_item(&[Kind::Stale, Kind::Capture])
                }
                true => Kind::Strict,
            };
            number += 1;
            Transaction::new(number, kind, text.as_bytes().chunks(2).map(parse_operation).collect())
        };
        chains.iter().map(|chain| chain.iter().map(&mut parse_transaction).collect()).collect()
    }

    pub async fn run_chain(self: Rc<Self>, chain: Vec<Rc<Transaction>>) {
        self.sleep_for(self.draw_below(self.start_interval)).await;
        for transaction in &chain {
            self.sleep_for(1).await;
            transaction.begin.set(self.now.get());
            let has_started = self.activation_time.is_some_and(|time| time <= self.now.get());
            let is_active =
                self.has_version_4.get() || has_started && !self.has_clause(Clause::R81Locks);
            transaction.is_legacy.set(!is_active && transaction.kind != Kind::Capture);
            match transaction.kind {
                Kind::Capture => self.run_capture(transaction).await,
                Kind::Strict | Kind::Stale if is_active => self.run_read(transaction).await,
                _ => self.run_locking(transaction).await,
            }
        }
    }
}
