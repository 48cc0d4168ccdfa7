//! Each limit admits its value and rejects the next.

use stampede_protocol::error::ErrorCode;
use stampede_protocol::limits::*;
use stampede_protocol::operation::validate_oversized_puts;
use stampede_protocol::{Row, Scan, Transaction, Value};

const KEY: (&str, &str) = ("table", "key");

#[track_caller]
fn assert_limit(limit: usize, expected_message: &str, build: impl Fn(&mut Transaction, usize)) {
    let validate = |size| {
        let mut transaction = Transaction::new();
        build(&mut transaction, size);
        transaction.validate()
    };
    validate(limit).unwrap();
    let error = validate(limit + 1).unwrap_err();
    assert_eq!((error.code, &*error.message), (ErrorCode::LimitExceeded, expected_message));
}

#[test]
fn lengths_are_limited() {
    let message = "key of 1025 bytes exceeds the limit of 1024 bytes";
    assert_limit(MAX_KEY_BYTES, message, |t, size| t.get(("table", &vec![1; size])));
    assert_limit(MAX_KEY_BYTES, &format!("sort_{message}"), |t, size| {
        t.get(("table", "key", &vec![1; size]));
    });
    let message = "table of 256 bytes exceeds the limit of 255 bytes";
    assert_limit(MAX_TABLE_NAME_BYTES, message, |t, size| t.get((&*"t".repeat(size), "key")));
    let message = "row of 1048577 bytes exceeds the limit of 1048576 bytes";
    assert_limit(MAX_ROW_BYTES, message, |t, size| {
        t.put(KEY, &Row::new().with("x", vec![0_u8; size - 6]));
    });
}

#[test]
fn counts_are_limited() {
    let message = "transaction of 4097 operations exceeds the limit of 4096 operations";
    assert_limit(MAX_OPERATION_COUNT, message, |t, count| (0..count).for_each(|_| t.get(KEY)));
    let message = "operation of 1025 conditions exceeds the limit of 1024 conditions";
    assert_limit(MAX_CONDITION_COUNT, message, |t, count| {
        let mut check = t.check(KEY);
        (0..count).for_each(|_| _ = check.if_exists(true));
    });
    let message = "nesting in field \"x\" of 33 levels exceeds the limit of 32 levels";
    assert_limit(MAX_NESTING_DEPTH, message, |t, depth| {
        t.update(KEY).set("x", (0..depth).fold(Value::Null, |item, _| Value::List(vec![item])));
    });
}

#[test]
fn operation_beyond_the_record_length_is_rejected_by_its_total_size() {
    let mut transaction = Transaction::new();
    transaction.put(KEY, &Row::new().with("x", vec![0_u8; 17 << 20]));
    assert_eq!(transaction.validate().unwrap_err().code, ErrorCode::LimitExceeded);
}

#[test]
fn scan_continues_after_a_sort_key_of_maximal_length() {
    let mut transaction = Transaction::new();
    transaction.scan("table", "key", &Scan::new().with_cursor([1; MAX_KEY_BYTES]));
    transaction.validate().unwrap();
}

#[test]
fn invalid_arguments_name_their_operation() {
    type Build = fn(&mut Transaction);
    let cases: [(Build, &str); _] = [
        (|t| t.get(("", "key")), "table is empty: at least 1 byte is required"),
        (|t| _ = t.delete(KEY).set_ttl_ms(5), "delete takes no ttl_ms"),
        (|t| _ = t.update(KEY).set_ttl_ms(0), "ttl_ms is 0: at least 1 is required"),
        (|t| _ = t.update(KEY).add("x", 1).remove("x"), "field \"x\" occurs more than once"),
        (|t| t.scan("t", "k", &Scan::new().with_limit(0)), "limit is 0: at least 1 is required"),
    ];
    for (build, expected_message) in cases {
        let mut transaction = Transaction::new();
        transaction.get(KEY);
        build(&mut transaction);
        let error = transaction.validate().unwrap_err();
        assert_eq!((error.operation_index, &*error.message), (Some(1), expected_message));
    }
}

#[test]
fn reserved_tables_take_only_the_operations_of_idempotency_keys() {
    type Build = fn(&mut Transaction);
    const ROW: (&str, &str) = ("$keys", "payment");
    let cases: [(Build, bool); _] = [
        (|t| t.get(ROW), true),
        (|t| _ = t.insert(ROW, &Row::new().with("digest", vec![0_u8; 16])).set_ttl_ms(1000), true),
        (|t| _ = t.update(ROW).set_ttl_ms(1000).if_version(7), false),
        (|t| _ = t.insert(ROW, &Row::new()), false),
        (|t| _ = t.update(ROW).set_ttl_ms(1000).remove("error"), false),
        (|t| _ = t.put(ROW, &Row::new()).set_ttl_ms(1000), false),
        (|t| _ = t.check(ROW).if_exists(true), false),
        (|t| _ = t.delete(ROW), false),
        (|t| t.scan(ROW.0, ROW.1, &Scan::new()), false),
        (|t| _ = t.insert(("$k", ""), &Row::new()).set_ttl_ms(1000), false),
        (|t| t.get(("$k", "")), false),
    ];
    for (index, (build, is_valid)) in cases.into_iter().enumerate() {
        let mut transaction = Transaction::new();
        build(&mut transaction);
        let expected = if is_valid { Ok(()) } else { Err(ErrorCode::InvalidRequest) };
        assert_eq!(
            transaction.validate().map(drop).map_err(|error| error.code),
            expected,
            "{index}"
        );
    }
}

#[test]
fn longest_idempotency_key_does_not_count_as_an_operation() {
    let (mut transaction, name) = (Transaction::new(), vec![1; MAX_KEY_BYTES]);
    (0..MAX_OPERATION_COUNT).for_each(|_| transaction.get(KEY));
    let row = Row::new().with("digest", vec![0_u8; 16]);
    transaction.insert(("$keys", &name, &name), &row).set_ttl_ms(MAX_TTL_MS);
    transaction.validate().unwrap();
}

#[test]
fn oversized_puts_are_exempt_only_from_the_row_limit() {
    let create_put = |table: &str, key: &str, text_bytes: usize| {
        let mut put = Transaction::new();
        put.put((table, key), &Row::new().with("text", &*"x".repeat(text_bytes)));
        put
    };
    let valid = create_put("pages", "a", MAX_OVERSIZED_ROW_BYTES - 100);
    assert!(valid.has_oversized_row() && valid.validate().is_err());
    assert_eq!(validate_oversized_puts(valid.as_bytes()), Ok(()));
    let mut with_deletion = valid.clone();
    with_deletion.delete(("pages", "b"));
    for invalid in [
        with_deletion,
        create_put("pages", "a", MAX_OVERSIZED_ROW_BYTES),
        create_put("pages", &"a".repeat(2000), MAX_ROW_BYTES),
        create_put("$keys", "a", MAX_ROW_BYTES),
        Transaction::new(),
    ] {
        assert!(validate_oversized_puts(invalid.as_bytes()).is_err());
    }
    assert!(validate_oversized_puts(&valid.as_bytes()[..MAX_ROW_BYTES]).is_err());
}
