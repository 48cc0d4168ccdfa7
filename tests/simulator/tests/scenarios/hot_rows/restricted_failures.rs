//! A principal that cannot read all the rows that it writes gets the first failure, with its rows, and promptly.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{Failure, TransactionOptions};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::placeholder::Placeholder;
use stampede_protocol::principal::{Action, Principal, PrincipalDefinition};
use stampede_protocol::{Comparison, Row, Transaction};
use stampede_sim::{Options, Simulation};

use crate::support::*;

const PRODUCTS: [&str; 3] = ["boots", "lamp", "tent"];
/// An attempt each for an outdated read, a failure without a reservation, an unreadable row, and a missing returned row.
const MAX_ATTEMPT_COUNT: u32 = 5;

enum Statement {
    Write(Transaction),
    Read(Transaction),
}

/// A function that catches the errors of its reads.
#[derive(Default)]
struct Function {
    statements: Vec<Statement>,
    write_count: u32,
    /// The index of the first failing write, and whether it has `return_on_failure`.
    first_failure: Option<(u32, bool)>,
}

impl Function {
    fn generate_random(rng: &mut SmallRng, order: &str) -> Self {
        let (mut function, write_count) = (Self::default(), rng.random_range(2..=4));
        let (order_index, has_choice) = (rng.random_range(0..2), rng.random());
        for index in 0..write_count {
            function.add_random_reads(rng);
            let mut write = Transaction::new();
            let (is_failing, returns_row) = (rng.random_bool(0.5), rng.random());
            if index == order_index {
                let row = match has_choice {
                    true => Row::new().with("warehouse", Placeholder::Chosen(write_count)),
                    false => Row::new(),
                };
                let key = if is_failing { "existing" } else { order };
                write.insert(("orders", key), &row).set_label(index.to_string());
            } else {
                let mut update = write.update(("stock", PRODUCTS[rng.random_range(0..3)]));
                update.add("sold", 1).if_field(
                    "available",
                    Comparison::Gte,
                    2 * i64::from(is_failing),
                );
                update.set_label(index.to_string());
                if returns_row {
                    update.return_on_failure();
                }
            }
            function.add_write(write, is_failing.then_some(returns_row && index != order_index));
        }
        function.add_random_reads(rng);
        if has_choice {
            let mut write = Transaction::new();
            write
                .update_first_of("stock", "boots", ["east", "north"])
                .add("sold", 1)
                .if_exists(true);
            function.add_write(write, None);
        }
        function
    }

    fn add_random_reads(&mut self, rng: &mut SmallRng) {
        while rng.random_bool(0.5) {
            let mut read = Transaction::new();
            read.get(("stock", PRODUCTS[rng.random_range(0..3)]));
            self.statements.push(Statement::Read(read));
        }
    }

    /// `returns_row` is `None` unless `write` fails.
    fn add_write(&mut self, write: Transaction, returns_row: Option<bool>) {
        self.first_failure = self.first_failure.or(Some(self.write_count).zip(returns_row));
        self.write_count += 1;
        self.statements.push(Statement::Write(write));
    }

    fn assert_first_failure(&self, failure: &Failure, context: &str) {
        let has_row = failure.error.rows.as_ref().is_some_and(|rows| rows.0[0].is_some());
        assert_eq!(
            failure.label.clone().map(|label| (label.to_string(), has_row)),
            self.first_failure.map(|(index, returns_row)| (index.to_string(), returns_row)),
            "{context}: {failure:?}"
        );
    }
}

/// A cluster whose client 1 may insert orders but not read them.
struct Shop {
    simulation: Simulation,
    /// Has an intent on each product.
    sale: Transaction,
}

impl Shop {
    fn new(seed: u64) -> Self {
        let (mut simulation, mut rows) =
            (create_cluster(Options::new(seed, 3)), Transaction::new());
        let tables = [
            ("stock".into(), vec![Action::Read, Action::Add(None)]),
            ("orders".into(), vec![Action::Insert]),
        ];
        let definition = PrincipalDefinition {
            name: "shop".into(),
            tables: tables.into(),
            ..Default::default()
        };
        simulation.set_client_principal(1, Principal::intern_definition(definition).unwrap());
        let (mut sale, partition_count) =
            (Transaction::new(), simulation.get_options().partition_count);
        for product in PRODUCTS {
            rows.put(("stock", product), &Row::new().with("available", 1));
            sale.update(("stock", product)).add("views", 1);
        }
        rows.put(("stock", "boots", "east"), &Row::new());
        rows.put(("orders", "existing"), &Row::new());
        simulation.execute(0, &rows).unwrap();
        // The partition of the hottest row is the home.
        let partitions = PRODUCTS.map(|key| PartitionId::from_key(key.as_bytes(), partition_count));
        let home = (0..partition_count).map(PartitionId).find(|home| !partitions.contains(home));
        let home_key = simulation.find_key(home.unwrap());
        (0..2).for_each(|_| _ = sale.update(("stock", &home_key)).add("views", 1));
        Self { simulation, sale }
    }

    fn start_sales(&mut self) {
        for _ in 0..5 {
            self.simulation.start_transaction(0, &self.sale);
            self.simulation.run_for(Duration::from_micros(200));
        }
    }

    /// Sends `reads`, or else the end of the attempt, between sales.
    fn run_step(
        &mut self,
        transaction: InteractiveTransaction,
        reads: Option<&Transaction>,
        is_abort: bool,
    ) -> (InteractiveTransaction, InteractiveEvent) {
        self.start_sales();
        let ticket = self.simulation.start_request(1, |machine, token| match reads {
            Some(reads) => machine.read(transaction, reads, token),
            None if is_abort => machine.abort(transaction, token),
            None => machine.commit(transaction, token),
        });
        self.start_sales();
        match self.simulation.wait_for_reply(ticket) {
            Reply::Interactive(transaction, event) => (transaction, event),
            reply => panic!("expected an interactive event, got {reply:?}"),
        }
    }

    fn check_function(&mut self, function: &Function, is_abort: bool, context: &str) {
        let mut transaction = InteractiveTransaction::new(TransactionOptions::default());
        loop {
            assert!(
                transaction.get_attempt_count() <= MAX_ATTEMPT_COUNT,
                "{context}: too many attempts"
            );
            let (mut read_failures, mut event) = (Vec::new(), InteractiveEvent::Restart);
            for statement in &function.statements {
                match statement {
                    Statement::Write(write) => transaction.write(write).unwrap(),
                    Statement::Read(read) => {
                        (transaction, event) = self.run_step(transaction, Some(read), false);
                    }
                }
                if let InteractiveEvent::Read(Err(failure)) = &event {
                    read_failures.push(failure.clone());
                }
            }
            (transaction, event) = self.run_step(transaction, None, is_abort);
            let failures = match event {
                InteractiveEvent::Restart => continue,
                InteractiveEvent::Finished(Err(failure)) => vec![failure],
                InteractiveEvent::Finished(Ok(_)) => {
                    return assert_eq!(function.first_failure, None, "{context}");
                }
                // The caller reports the error of the function, which may be that of any read.
                _ => read_failures,
            };
            return failures
                .iter()
                .for_each(|failure| function.assert_first_failure(failure, context));
        }
    }
}

#[test]
fn random_functions_of_a_storefront_end_with_their_first_failure() {
    for seed in 1..=4 {
        let (mut shop, mut rng) = (Shop::new(seed), SmallRng::seed_from_u64(seed));
        for index in 0..100 {
            let context = format!("seed {seed}, function {index}");
            let function = Function::generate_random(&mut rng, &context);
            shop.check_function(&function, rng.random(), &context);
        }
    }
}

#[test]
fn invalid_read_of_a_storefront_ends_its_first_attempt() {
    let mut shop = Shop::new(1);
    let (mut writes, mut read) = (Transaction::new(), Transaction::new());
    writes.insert(("orders", "new"), &Row::new()).set_label("duplicate");
    writes.update_first_of("stock", "boots", ["east", "north"]).add("sold", 1).if_exists(true);
    read.get(("stock", "boots", "east"));
    let mut transaction = InteractiveTransaction::new(TransactionOptions::default());
    transaction.write(&writes).unwrap();
    let (transaction, event) = shop.run_step(transaction, Some(&read), false);
    let InteractiveEvent::Read(Err(failure)) = event else { panic!("got {event:?}") };
    assert_eq!(failure.error.code, ErrorCode::InvalidRequest);
    let (_, event) = shop.run_step(transaction, None, true);
    assert!(matches!(event, InteractiveEvent::Aborted), "{event:?}");
}
