use super::*;
use crate::commit::AttemptId;
use crate::error::ErrorCode;
use crate::id::PartitionId;
use crate::idempotency::KEY_TABLE;
use crate::operation::OnExpire;
use crate::transaction::{DirectPrepare, Execute, Priority, Reserve, TransactionRequest};
use crate::{Comparison, Row, Transaction};

fn create_storefront() -> Principal {
    let tables = [
        ("stock", &["read", "add:available"][..]),
        ("orders", &["insert"]),
        ("carts", &["write"]),
        ("counters", &["add", "delete"]),
    ];
    let parse_action = |name: &&str| Action::try_from(name.to_string()).unwrap();
    let tables =
        tables.map(|(table, names)| (table.into(), names.iter().map(parse_action).collect()));
    let (name, tables) = ("storefront".to_owned(), tables.into());
    Principal::intern_definition(PrincipalDefinition { name, tables, ..Default::default() })
        .unwrap()
}

/// Returns the refusal, after asserting that each request with operations gets the same.
fn find_refusal(append_operations: fn(&mut Transaction)) -> Option<String> {
    let mut transaction = Transaction::new();
    append_operations(&mut transaction);
    let (operations, priority) = (transaction.as_bytes(), Priority(0));
    let (home, attempt) = (PartitionId(0), AttemptId { issuer: 0, number: 0 });
    let reserve = Reserve { reservation: 1, priority, timeout_ms: 1, operations, age_ms: 0 };
    let results = [
        TransactionRequest::Execute(Execute { operations, ..Default::default() }),
        TransactionRequest::Prepare(DirectPrepare {
            home,
            attempt,
            id: None,
            priority,
            operations,
        }),
        TransactionRequest::Reserve(reserve),
        TransactionRequest::ReserveUnconfirmed(reserve),
        TransactionRequest::Schedule(reserve),
    ]
    .map(|request| create_storefront().authorize_transaction_request(&request));
    assert!(results.iter().all(|result| *result == results[0]), "{results:?}");
    let error = results[0].clone().err()?;
    assert_eq!(error.code, ErrorCode::PermissionDenied);
    Some(error.message)
}

fn insert_hold(transaction: &mut Transaction, field: &str) {
    let on_expire = OnExpire::new().with_update("stock", "", [(field, 1)]);
    transaction.insert(("orders", "a"), &Row::new()).set_ttl_ms(1).set_on_expire(&on_expire);
}

#[test]
fn checkout_needs_only_its_own_actions() {
    let refusal = find_refusal(|transaction| {
        transaction.update(("stock", "a")).add("available", -1).if_field(
            "price",
            Comparison::Eq,
            5,
        );
        transaction.update(("counters", "a")).add("any", 1);
        transaction.delete(("counters", "b"));
        transaction.put(("carts", "a"), &Row::new());
        transaction.delete(("carts", "b"));
        insert_hold(transaction, "available");
        transaction.insert((KEY_TABLE, "key"), &Row::new()).set_ttl_ms(1000);
    });
    assert_eq!(refusal, None);
}

#[test]
fn every_part_of_an_operation_needs_its_action() {
    let assert_refused = |expected: &str, append_operations| {
        let expected = format!("principal \"storefront\" lacks the action {expected}");
        assert_eq!(find_refusal(append_operations), Some(expected));
    };
    let write_stock = r#"write on table "stock""#;
    assert_refused(write_stock, |transaction| _ = transaction.put(("stock", "a"), &Row::new()));
    assert_refused(write_stock, |transaction| _ = transaction.update(("stock", "a")));
    assert_refused(write_stock, |transaction| {
        _ = transaction.update(("stock", "a")).set("available", 1)
    });
    assert_refused(write_stock, |transaction| {
        transaction.update(("stock", "a")).add("available", 1).set_ttl_ms(1);
    });
    let add_price = r#"add for field "price" on table "stock""#;
    assert_refused(add_price, |transaction| {
        transaction.update(("stock", "a")).add("available", 1).add("price", -1);
    });
    assert_refused(add_price, |transaction| insert_hold(transaction, "price"));
    assert_refused(r#"delete on table "orders""#, |transaction| {
        _ = transaction.delete(("orders", "a"))
    });
    assert_refused(r#"insert on table "other""#, |transaction| {
        transaction.insert(("other", "a"), &Row::new());
    });
    let read_carts = r#"read on table "carts""#;
    assert_refused(read_carts, |transaction| transaction.get(("carts", "a")));
    assert_refused(read_carts, |transaction| {
        transaction.delete(("carts", "a")).if_field("total", Comparison::Gt, 5);
    });
    assert_refused(read_carts, |transaction| {
        transaction.insert(("carts", "a"), &Row::new()).return_on_failure();
    });
    assert_refused(r#"read on table "*""#, |transaction| {
        transaction.get((KEY_TABLE, "key"));
        transaction.get(("stock", "a"));
    });
}

#[test]
fn principal_that_only_deletes_stores_one_key_for_at_most_seven_days() {
    let tables = [("carts".into(), vec![Action::Delete])].into();
    let cleaner =
        Principal::intern_definition(PrincipalDefinition { tables, ..Default::default() });
    let authorize_keys = |principal: Principal, key_count, day_count: u64| {
        let mut transaction = Transaction::new();
        for _ in 0..key_count {
            transaction.insert((KEY_TABLE, "key"), &Row::new()).set_ttl_ms(day_count * 86_400_000);
        }
        let execute = Execute { operations: transaction.as_bytes(), ..Default::default() };
        let result = principal.authorize_transaction_request(&TransactionRequest::Execute(execute));
        result.map_err(|error| error.code)
    };
    assert_eq!(authorize_keys(cleaner.unwrap(), 1, 7), Ok(()));
    assert_eq!(authorize_keys(cleaner.unwrap(), 1, 8), Err(ErrorCode::PermissionDenied));
    assert_eq!(authorize_keys(cleaner.unwrap(), 2, 1), Err(ErrorCode::InvalidRequest));
    assert_eq!(authorize_keys(create_storefront(), 1, 8), Ok(()));
}

#[test]
fn equal_definitions_are_one_principal() {
    let storefront = create_storefront();
    assert_eq!(create_storefront(), storefront);
    let definition = PrincipalDefinition { tables: BTreeMap::new(), ..(*storefront).clone() };
    assert_ne!(Principal::intern_definition(definition), Some(storefront));
}
