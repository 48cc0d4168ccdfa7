//! The scenarios of the conformance suite in Rust. `driver.py` describes them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{env, io};

use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use stampede_client::*;

type AnyError = Box<dyn std::error::Error + Send + Sync>;
type Outcome = Result<(), AnyError>;

/// The error of a function, with its cause.
#[derive(Debug, thiserror::Error)]
#[error("the function failed")]
struct OwnError(#[source] Option<AnyError>);

fn print_outcome<V>(result: Result<V, impl Into<AnyError>>) -> Option<Failure> {
    let failure = result.err().map(|error| error.into().downcast::<Failure>());
    match failure.as_ref().map(|failure| failure.as_ref().map(|failure| failure.error.code)) {
        None => println!("ok"),
        Some(Err(_)) => println!("own_error"),
        Some(Ok(code)) if code.is_retryable() => println!("retryable"),
        Some(Ok(ErrorCode::LimitExceeded)) => println!("invalid_request"),
        Some(Ok(ErrorCode::Unauthenticated | ErrorCode::PermissionDenied)) => {
            println!("access_denied")
        }
        Some(Ok(code)) => println!("{code}"),
    }
    Some(*failure?.ok()?)
}

async fn synchronize_with_suite(message: &str) -> String {
    println!("{message}");
    let line = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()?.ok());
    line.await.ok().flatten().unwrap_or_default()
}

fn create_timeout_failure() -> Failure {
    Error::new(ErrorCode::Timeout, "the price service did not answer").into()
}

struct Driver {
    client: Client,
    table: &'static str,
    argument: String,
    counter: AtomicU64,
}

impl Driver {
    fn add_debit(&self, transaction: &mut Transaction, key: &str) {
        transaction.update((self.table, key)).add("balance", -30);
    }

    async fn buffer_debit(&self, transaction: TransactionHandle) -> Result<(), Failure> {
        transaction.write(|writes| self.add_debit(writes, "account"))
    }

    async fn print_status(&self, query: StatusQuery) -> Outcome {
        match self.client.get_status(query).await? {
            Status::Committed => println!("committed"),
            Status::Aborted { .. } => println!("aborted"),
            Status::Expired { .. } => println!("expired"),
        }
        Ok(())
    }

    async fn run_tasks<F: Future<Output = Outcome>>(&self, run_task: impl Fn(u32) -> F) -> Outcome {
        FuturesUnordered::from_iter((0..self.argument.parse()?).map(run_task)).try_collect().await
    }

    async fn copy_values(&self) -> Outcome {
        let (table, key, mut writes) = (self.table, &b"\xff\0"[..], Transaction::new());
        let scanned = self.client.scan(table, key, &Scan::new()).await?.rows.remove(0);
        let literals = Row::new().with("max", i64::MAX).with("min", i64::MIN);
        writes.check((table, key, &scanned.sort_key)).if_version(scanned.version);
        writes.put((table, "copy", &scanned.sort_key), &scanned.row);
        writes.put((table, "literals"), &literals.with("odd", (1i64 << 53) + 1).with("float", 2.0));
        Ok(self.client.execute(&writes).await.map(drop)?)
    }

    async fn check_out(&self) -> Outcome {
        let (client, table, mut checkout) = (&self.client, self.table, Transaction::new());
        let chosen = Placeholder::Chosen(0);
        (checkout.update_first_of(table, "lamp", ["east", "north"]).add("available", -1))
            .if_field("available", Comparison::Gte, 1)
            .set_label("sold_out")
            .return_on_failure();
        let hold = Row::new().with("warehouse", chosen).with("time", Placeholder::CommitTime);
        let on_expire = OnExpire::new().with_update(table, chosen, [("available", 1)]);
        checkout.put((table, "lamp", "hold"), &hold).set_ttl_ms(600_000).set_on_expire(&on_expire);
        (checkout
            .update((table, "ada"))
            .set("name", "Ada")
            .remove("coupon")
            .append("items", &["lamp"]))
        .if_field_or("bought", Comparison::Lte, 1, 0);
        checkout.delete((table, "cart"));
        checkout.get((table, "ada"));
        checkout.set_retain_results(true);
        let key = client.generate_key("ada").await?;
        let options = TransactionOptions::default().with_idempotency_key(key.clone());
        for _ in 0..2 {
            let commit = client.execute_with(&checkout, &options).await?;
            let results = commit.decode_results(&checkout)?;
            if let OperationResult::Chosen(sort_key) = &results[0]
                && let Some(ValueRef::String(name)) =
                    results[4].get_row().and_then(|row| row.get_field("name"))
            {
                println!("{} {} {name}", commit.is_replay, sort_key.escape_ascii());
            }
            if let Some(id) = commit.transaction_id {
                self.print_status(StatusQuery::Id(id)).await?;
            }
        }
        self.print_status(StatusQuery::Key { key, age: None }).await?;
        let result = client.execute_until_settled(&checkout, TransactionOptions::default()).await;
        let Some(Failure { error, label: Some(label), idempotency_key: Some(key), .. }) =
            print_outcome(result)
        else {
            return Err("the failure lacks its label or its key".into());
        };
        let row_count = error.rows.map_or(0, |rows| rows.0.len());
        println!("{} {label} {} {row_count}", error.code, error.operation_index.ok_or("no index")?);
        self.print_status(StatusQuery::Key { key: *key, age: None }).await
    }

    async fn scan_pages(&self) -> Outcome {
        let mut scan = Scan::new().with_prefix("order").with_limit(2).with_reverse(true);
        loop {
            let page = self.client.scan(self.table, "ada", &scan).await?;
            let sort_keys = Vec::from_iter(page.rows.iter().map(|row| &row.sort_key[..]));
            println!("{}", sort_keys.join(&b' ').escape_ascii());
            let Some(cursor) = page.get_cursor() else { return Ok(()) };
            scan = scan.with_cursor(cursor);
        }
    }

    async fn scan_table(&self) -> Outcome {
        let mut check = Transaction::new();
        check.check((self.table, "")).if_field("available", Comparison::Gte, 1);
        let mut scan = self.client.scan_table(TableQuery::from_check(check)?, ScanPace::default());
        while let Some(rows) = scan.read_rows().await? {
            for TableRow { key, row, .. } in rows {
                println!("{} {}", key.escape_ascii(), row.get_integer("available").unwrap_or(0));
            }
        }
        Ok(())
    }

    async fn read_feed(&self) -> Outcome {
        let mut consumer = self.client.open_feed(self.table, Segment::ALL);
        while let page = consumer.read_page().await?
            && !page.is_empty()
        {
            for Change { partition, position, kind, key, row, .. } in page.changes {
                let (position, kind) = (position.to_number(), format!("{kind:?}").to_lowercase());
                let available = row.and_then(|row| row.get_integer("available")).unwrap_or(0);
                println!("{partition} {position:032x} {kind} {} {available}", key.escape_ascii());
            }
        }
        Ok(self.client.resume_feed(self.table, Segment::ALL).await?)
    }

    async fn put_row(&self) -> Outcome {
        let mut write = Transaction::new();
        write.put(
            (self.table, "key"),
            &Row::new().with("blob", ValueRef::Bytes(&vec![0; self.argument.parse()?])),
        );
        print_outcome(self.client.execute(&write).await);
        Ok(())
    }

    async fn use_ended_attempt(&self) -> Outcome {
        let attempts = tokio::sync::Mutex::new(Vec::<TransactionHandle>::new());
        let run_attempt = async |transaction: TransactionHandle| {
            transaction.get((self.table, "coupon")).await?;
            let mut attempts = attempts.lock().await;
            if let Some(first_attempt) = attempts.first() {
                print_outcome(self.buffer_debit(first_attempt.clone()).await);
                print_outcome(first_attempt.get((self.table, "cart")).await);
            } else {
                let mut write = Transaction::new();
                write.put((self.table, "coupon"), &Row::new());
                self.client.execute(&write).await?;
            }
            attempts.push(transaction.clone());
            self.buffer_debit(transaction).await
        };
        let committed =
            self.client.transact_with(TransactionOptions::default(), &run_attempt).await?;
        println!("{}", committed.commit.attempt_count);
        print_outcome(self.buffer_debit(attempts.lock().await.remove(1)).await);
        Ok(())
    }

    async fn rewrite_account(&self, shopper_index: u32) -> Outcome {
        let (table, shopper) = (self.table, &shopper_index.to_string());
        let run_attempt = async |transaction: TransactionHandle| {
            transaction.write(|writes| self.add_debit(writes, shopper))?;
            let coupon = transaction.get((table, shopper, "coupon"));
            let (_, account) = tokio::try_join!(coupon, transaction.get((table, shopper)))?;
            transaction
                .write(|writes| _ = writes.put((table, shopper), &account.unwrap_or_default()))
        };
        let send_request = |options| self.client.transact_with(options, &run_attempt);
        Ok(self
            .client
            .run_until_settled(TransactionOptions::default(), send_request)
            .await
            .map(drop)?)
    }

    async fn cancel_read(&self) -> Outcome {
        let run_attempt = async |transaction: TransactionHandle| {
            self.buffer_debit(transaction.clone()).await?;
            synchronize_with_suite("ready").await;
            let read = transaction.get((self.table, "recommendation"));
            if tokio::time::timeout(Duration::from_millis(100), read).await.is_err() {
                synchronize_with_suite("cancelled").await;
            }
            transaction.write(|writes| _ = writes.insert((self.table, "order"), &Row::new()))
        };
        print_outcome(self.client.transact(&run_attempt).await);
        Ok(())
    }

    async fn fail_function(&self) -> Outcome {
        let run_attempt = async |transaction| -> Outcome {
            self.buffer_debit(transaction).await?;
            let cause = match &*self.argument {
                "transient" => Some(create_timeout_failure().into()),
                "timeout" => {
                    let wait = tokio::time::timeout(Duration::ZERO, std::future::pending::<()>());
                    wait.await.err().map(Into::into)
                }
                "connection" => Some(io::Error::from(io::ErrorKind::HostUnreachable).into()),
                _ => None,
            };
            Err(OwnError(cause).into())
        };
        let options =
            TransactionOptions::default().with_idempotency_key(self.client.generate_key("").await?);
        print_outcome(self.client.transact_with(options.clone(), &run_attempt).await);
        print_outcome(
            self.client.transact_with(options.clone(), |attempt| self.buffer_debit(attempt)).await,
        );
        print_outcome(self.client.transact_with(options, &run_attempt).await);
        Ok(())
    }

    async fn ignore_invalid_write(&self) -> Outcome {
        let run_attempt = async |transaction: TransactionHandle| {
            self.buffer_debit(transaction.clone()).await?;
            drop(transaction.write(|writes| match &*self.argument {
                "value" => _ = writes.update((self.table, "order")).set_ttl_ms(u64::MAX),
                _ => _ = writes.delete(("$reserved", "key")),
            }));
            Ok::<_, Failure>(())
        };
        print_outcome(self.client.transact(&run_attempt).await);
        Ok(())
    }

    fn add_cart(&self, transaction: &mut Transaction, quantity: i64) {
        transaction.put((self.table, "cart"), &Row::new().with("quantity", quantity));
    }

    async fn cancel_write(&self) -> Outcome {
        let (client, [mut deletion, mut order, mut cart]) =
            (&self.client, [(); 3].map(|()| Transaction::new()));
        deletion.delete((self.table, "absent"));
        self.add_cart(&mut order, 1);
        order.put((self.table, "cancelled_order"), &Row::new());
        self.add_cart(&mut cart, 2);
        client.execute_until_settled(&deletion, TransactionOptions::default()).await?;
        self.scan_table().await?;
        synchronize_with_suite("ready").await;
        let run_attempt = async |transaction: TransactionHandle| {
            transaction.write(|writes| writes.append(&order))
        };
        tokio::select! {
            _ = client.execute(&order), if self.argument == "one_shot" => {}
            _ = client.transact(&run_attempt), if self.argument != "one_shot" => {}
            _ = synchronize_with_suite("started") => {}
        }
        synchronize_with_suite("cancelled").await;
        client.execute(&cart).await?;
        self.scan_table().await
    }

    async fn overwrite_drafts(&self) -> Outcome {
        let (table, is_one_shot) = (self.table, self.argument == "one_shot");
        for index in 0..200 {
            let (client, key) = (self.client.clone(), &index.to_string());
            let [mut draft, mut cart] = [(); 2].map(|()| Transaction::new());
            draft.put((table, &format!("draft-{key}")), &Row::new());
            draft.put((table, key), &Row::new());
            cart.put((table, key), &Row::new().with("quantity", 2));
            let task = tokio::spawn(async move {
                let run_attempt = |transaction: TransactionHandle| {
                    std::future::ready(transaction.write(|writes| writes.append(&draft)))
                };
                if is_one_shot {
                    client.execute(&draft).await.map(drop)
                } else {
                    client.transact(run_attempt).await
                }
            });
            for _ in 0..=index % 4 {
                tokio::task::yield_now().await;
            }
            task.abort();
            // The future is dropped only when the task ends.
            drop(task.await);
            self.client.execute(&cart).await?;
        }
        Ok(())
    }

    async fn read_stale_reference(&self) -> Outcome {
        let table = self.table;
        let run_attempt = async |transaction: TransactionHandle| {
            let cart = transaction.get((table, "cart")).await?;
            let order = cart.and_then(|cart| cart.get_integer("order")).unwrap_or_default();
            if order == 1 {
                let mut replacement = Transaction::new();
                replacement.put((table, "cart"), &Row::new().with("order", 2));
                replacement.delete((table, "1"));
                replacement.put((table, "2"), &Row::new());
                self.client.execute(&replacement).await?;
            }
            assert!(transaction.get((table, &order.to_string())).await?.is_some());
            self.buffer_debit(transaction).await
        };
        print_outcome(self.client.transact(&run_attempt).await);
        Ok(())
    }

    async fn read_under_lock(&self) -> Outcome {
        let lock = tokio::sync::Mutex::new(());
        let run_attempt = async |transaction: TransactionHandle| {
            let _guard = lock.lock().await;
            transaction.get((self.table, "price")).await?;
            self.buffer_debit(transaction).await
        };
        self.run_tasks(|_| async { Ok(self.client.transact(&run_attempt).await?) }).await
    }

    async fn clear_expiry_updates(&self) -> Outcome {
        let mut update = Transaction::new();
        (update.update((self.table, "lamp", "hold")).set("quantity", 0))
            .set_ttl_ms(600_000)
            .set_on_expire(&OnExpire::new());
        Ok(self.client.execute(&update).await.map(drop)?)
    }

    async fn query_without_age(&self) -> Outcome {
        let key = IdempotencyKey::new(format!("key-{}", self.table)).with_scope("");
        self.print_status(StatusQuery::Key { key, age: None }).await
    }

    async fn outlast_timeout(&self) -> Outcome {
        let run_attempt = async |transaction| {
            tokio::time::sleep(Duration::from_millis(250)).await;
            self.buffer_debit(transaction).await
        };
        let options = TransactionOptions::default().with_timeout(Duration::from_millis(200));
        print_outcome(self.client.transact_with(options, &run_attempt).await);
        Ok(())
    }

    async fn pay_until_settled(&self) -> Outcome {
        let (client, [mut deletion, mut payment]) =
            (&self.client, [Transaction::new(), Transaction::new()]);
        deletion.delete((self.table, "absent"));
        self.add_debit(&mut payment, "account");
        client.execute_until_settled(&deletion, TransactionOptions::default()).await?;
        self.scan_table().await?;
        let timeout = Duration::from_millis(synchronize_with_suite("ready").await.parse()?);
        let options = TransactionOptions::default().with_timeout(timeout);
        let run_attempt = async |transaction| {
            if self.counter.fetch_add(1, Ordering::Relaxed) > 0 && self.argument == "failing" {
                return Err(create_timeout_failure());
            }
            assert!(self.counter.load(Ordering::Relaxed) == 1 || self.argument != "unprintable");
            self.buffer_debit(transaction).await
        };
        let call = async {
            if self.argument == "one_shot" {
                return client.execute_until_settled(&payment, options).await.map(drop);
            }
            client
                .run_until_settled(options, |options| client.transact_with(options, &run_attempt))
                .await
                .map(drop)
        };
        let run_command = async {
            if synchronize_with_suite("started").await == "close" {
                client.reject_requests(Error::new(
                    ErrorCode::OutcomeUnknown,
                    "the client was closed",
                ));
            }
        };
        if let Some(failure) = print_outcome(tokio::join!(call, run_command).0) {
            println!("{}", failure.idempotency_key.ok_or("the failure has no key")?);
        }
        Ok(())
    }

    async fn run_shopper(&self, checkout_count: u32) -> Outcome {
        for _ in 0..checkout_count {
            let order_number = self.counter.fetch_add(1, Ordering::Relaxed) + 1;
            let (shopper, sku) =
                (format!("shopper-{order_number}"), format!("sku-{}", order_number % 100));
            let (mut checkout, order) =
                (Transaction::new(), Row::new().with("sku", &*sku).with("price", 30));
            checkout.update((self.table, &sku)).add("available", -1).if_field(
                "available",
                Comparison::Gte,
                1,
            );
            self.add_debit(&mut checkout, &shopper);
            checkout.insert((self.table, &shopper, "order"), &order);
            self.client.execute_until_settled(&checkout, TransactionOptions::default()).await?;
        }
        Ok(())
    }

    async fn run_checkouts(&self) -> Outcome {
        while let Ok(checkout_count) = synchronize_with_suite("ready").await.parse() {
            self.run_tasks(|_| self.run_shopper(checkout_count)).await?;
        }
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let [_, scenario, table, argument, timeout_ms] =
        <[String; 5]>::try_from(Vec::from_iter(env::args()))
            .map_err(|_| "usage: driver SCENARIO TABLE ARGUMENT TIMEOUT_MS")?;
    let mut options = ClientOptions::new([env::var("STAMPEDE_CLUSTER")?]);
    options.settings.timeout = Duration::from_millis(timeout_ms.parse()?);
    options.token = env::var("STAMPEDE_TOKEN").unwrap_or_default();
    env::var_os("STAMPEDE_TOKEN_FILE").map_or(Ok(()), |path| options.load_token_file(path))?;
    env::var_os("STAMPEDE_CA_FILE").map_or(Ok(()), |path| options.load_ca_file(path))?;
    let driver =
        Driver { client: Client::new(options)?, table: table.leak(), argument, counter: 0.into() };
    match &*scenario {
        "copy_values" => driver.copy_values().await,
        "check_out" => driver.check_out().await,
        "scan_pages" => driver.scan_pages().await,
        "scan_table" => driver.scan_table().await,
        "read_feed" => driver.read_feed().await,
        "put_row" => driver.put_row().await,
        "use_ended_attempt" => driver.use_ended_attempt().await,
        "read_concurrently" => driver.run_tasks(|index| driver.rewrite_account(index)).await,
        "cancel_read" => driver.cancel_read().await,
        "fail_function" => driver.fail_function().await,
        "ignore_invalid_write" => driver.ignore_invalid_write().await,
        "cancel_write" => driver.cancel_write().await,
        "overwrite_drafts" => driver.overwrite_drafts().await,
        "read_stale_reference" => driver.read_stale_reference().await,
        "read_under_lock" => driver.read_under_lock().await,
        "clear_expiry_updates" => driver.clear_expiry_updates().await,
        "query_without_age" => driver.query_without_age().await,
        "outlast_timeout" => driver.outlast_timeout().await,
        "pay_until_settled" => driver.pay_until_settled().await,
        "run_checkouts" => driver.run_checkouts().await,
        _ => Err(format!("unknown scenario {scenario:?}").into()),
    }
}
