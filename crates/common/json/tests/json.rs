//! Tests of the JSON mapping.

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use stampede_client::TableRow;
use stampede_json::{
    JsonRow, RowLine, RowView, TransactionRequest, encode_cursor, parse_json, write_row_lines,
};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::operation::OnExpire;
use stampede_protocol::{Comparison, Row, Scan, Transaction, Value};

fn parse_operations(operations: &str) -> Result<Transaction, Error> {
    let text = format!(r#"{{"operations": [{operations}]}}"#);
    parse_json::<TransactionRequest>(text.as_bytes())?.into_transaction()
}

#[test]
fn every_argument_is_encoded() {
    let cursor = encode_cursor(b"ab");
    let actual = parse_operations(&format!(
        r#"{{"op": "update", "table": "t", "key": "k", "set": {{"s": 1.0}}, "add": {{"n": -1}},
             "remove": ["r"], "append": {{"a": ["x"]}}, "ttl_ms": 5,
             "if": [{{"field": "n", "gte": 1}}, {{"field": "z", "eq": null}}, {{"exists": true}}]}},
           {{"op": "insert", "table": "t", "key": {{"$base64": "/w=="}}, "sort_key": "s", "row": {{}}}},
           {{"op": "delete", "table": "t", "key": "k", "if": [{{"version": 7}}]}},
           {{"op": "scan", "table": "t", "key": "k", "prefix": "a", "limit": 3, "reverse": true,
             "cursor": "{cursor}"}}"#
    ));
    let mut expected = Transaction::new();
    let mut update = expected.update(("t", "k"));
    update.set("s", 1.0).add("n", -1).remove("r").append("a", &["x"]).set_ttl_ms(5);
    update.if_field("n", Comparison::Gte, 1).if_field("z", Comparison::Eq, Value::Null);
    update.if_exists(true);
    expected.insert(("t", &[0xff], "s"), &Row::new());
    expected.delete(("t", "k")).if_version(7);
    let scan = Scan::new().with_prefix("a").with_limit(3).with_reverse(true).with_cursor("ab");
    expected.scan("t", "k", &scan);
    assert_eq!(actual, Ok(expected));
}

#[test]
fn errors_name_the_operation_and_the_cause() {
    for (arguments, expected_text) in [
        (r#""op": "upsert""#, "operations[1].op: unknown variant `upsert`"),
        (r#""op": {"get": null}"#, "operations[1].op: invalid type: map, expected a string"),
        (r#""op": "check", "if": [[true]]"#, "invalid type: sequence, expected a condition object"),
        (r#""op": "get", "sortkey": "s""#, "unknown field `sortkey`"),
        (r#""op": "get", "sort_key": 5"#, "operations[1].sort_key: invalid type: integer `5`"),
        (r#""op": "get", "row": {}"#, "`get` takes no `row`"),
        (r#""op": "put""#, "`put` requires `row`"),
        (r#""op": "check""#, "`check` requires `if`"),
        (r#""op": "put", "row": []"#, "row: invalid type: sequence, expected an object"),
        (r#""op": "put", "row": {"x": 1, "x": 2}"#, "duplicate field \"x\""),
        (r#""op": "put", "row": {"x": 9223372036854775808}"#, "row.x: number 9223372036854775808"),
        (r#""op": "put", "row": {"x": [-99999999999999999999]}"#, "overflows a 64-bit signed"),
        (r#""op": "put", "row": {"x": 1e999}"#, "overflows a 64-bit float"),
        (r#""op": "put", "row": {"x": {"$base64": "!"}}"#, "is not padded base64"),
        (r#""op": "put", "row": {"x": "\ud800"}"#, "row.x: "),
        (r#""op": "put", "row": {}, "ttl_ms": -1"#, "ttl_ms: invalid value: integer `-1`"),
        (r#""op": "update", "add": {"x": 1.5}"#, "add.x: invalid type: floating point `1.5`"),
        (r#""op": "update", "add": {"x": 1}, "remove": ["x"]"#, "\"x\" occurs more than once"),
        (r#""op": "check", "if": [{"field": "x", "gt": 1, "lt": 5}]"#, "exactly one of"),
        (r#""op": "scan", "prefix": "a", "end": "b""#, "`prefix` excludes"),
        (r#""op": "scan", "cursor": "?""#, "was not returned by a scan"),
    ] {
        let row = r#""table": "t", "key": "k""#;
        let error = parse_operations(&format!(r#"{{"op": "get", {row}}}, {{{row}, {arguments}}}"#));
        let error = error.unwrap_err();
        assert_eq!((error.code, error.operation_index), (ErrorCode::InvalidRequest, Some(1)));
        assert!(error.message.contains(expected_text), "{arguments}: {error}");
    }
}

#[test]
fn array_is_no_request_and_no_line() {
    let request = br#"[null, null, null, null, [{"op": "get", "table": "t", "key": "k"}]]"#;
    for error in [
        parse_json::<TransactionRequest>(request).unwrap_err(),
        parse_json::<RowLine<JsonRow>>(br#"["t", "k", "", {}]"#).unwrap_err(),
    ] {
        assert!(error.message.contains("invalid type: sequence, expected an object"), "{error}");
    }
}

#[test]
fn field_name_that_the_json_library_reserves_is_an_ordinary_one() {
    let name = "$serde_json::private::RawValue";
    let text = format!(r#"{{"{name}":{{"{name}":"1","a":[{{"{name}":2}}]}}}}"#);
    let JsonRow(row) = parse_json(text.as_bytes()).unwrap();
    assert_eq!(serde_json::to_string(&RowView(row.to_ref())).unwrap(), text);
}

#[test]
fn nesting_is_limited_without_recursion() {
    let parse_nested = |depth| {
        let value = "[".repeat(depth) + &"]".repeat(depth);
        parse_operations(&format!(r#"{{"op":"put","table":"t","key":"k","row":{{"x":{value}}}}}"#))
    };
    parse_nested(32).unwrap();
    for depth in [33, 100_000] {
        assert_eq!(parse_nested(depth).unwrap_err().code, ErrorCode::LimitExceeded);
    }
}

#[test]
fn long_arrays_and_objects_are_refused_while_they_are_parsed() {
    let fields = String::from_iter((0..300_000).map(|index| format!(r#""{index}":0,"#)));
    for (arguments, expected_text) in [
        (format!(r#""if": [{}"#, "{},".repeat(1025)), "if: the length exceeds the limit of 1024"),
        (format!(r#""remove": [{}"#, r#""","#.repeat(300_000)), "limit of 262144 items"),
        (format!(r#""set": {{{fields}"#), "limit of 262144 fields"),
        (format!(r#""set": {{"x": [{}0]"#, "1.0,".repeat(1 << 20)), "8388608 encoded bytes"),
    ] {
        // The text is incomplete, so a parser that reached its end would report that instead.
        let error = parse_operations(&format!(r#"{{"op": "update", {arguments}"#)).unwrap_err();
        assert_eq!((error.code, error.operation_index), (ErrorCode::LimitExceeded, Some(0)));
        assert!(error.message.contains(expected_text), "{error}");
    }
}

#[test]
fn message_does_not_repeat_a_long_input() {
    let error = parse_operations(&format!(r#"{{"op": "{}"}}"#, "é".repeat(100_000))).unwrap_err();
    assert!(error.message.len() < 1000 && error.message.contains("expected one of"), "{error}");
}

fn generate_value() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        prop_oneof![Just(f64::NAN), Just(f64::NEG_INFINITY), Just(3.0)].prop_map(Value::from),
        any::<String>().prop_map(Value::from),
        any::<Vec<u8>>().prop_map(Value::from),
    ];
    scalar.prop_recursive(4, 12, 3, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(Value::List),
            btree_map(r"\$base64|\$float|\$map|.", inner, 0..3).prop_map(Value::Map),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn rows_and_keys_survive_a_round_trip(
        key in vec(any::<u8>(), 0..3),
        fields in btree_map(r"\$base64|.", generate_value(), 0..3),
    ) {
        let row = Row::from_iter(fields);
        let line = RowLine {
 on_expire: None::<()>,
            table: "t".into(),
            key: key[..].into(),
            sort_key: Default::default(),
            row: RowView(row.to_ref()),
            ttl_ms: None,
 version: None,
        };
        let text = serde_json::to_vec(&line).unwrap();
        let parsed: RowLine<JsonRow> = parse_json(&text).unwrap();
        prop_assert_eq!((&*parsed.key.0, &parsed.row.0), (&key[..], &row));
    }
}

#[test]
fn row_line_omits_an_expiry_update_of_its_own_row() {
    let format_line = |sort_keys: &[&str]| {
        let on_expire = (sort_keys.iter()).fold(OnExpire::new(), |on_expire, &sort_key| {
            on_expire.with_update("stock", sort_key, [("available", 1)])
        });
        let (key, sort_key, mut line) = (b"sku".into(), b"east".into(), Vec::new());
        let row =
            TableRow { key, sort_key, row: Row::new(), version: 1, ttl_ms: Some(5), on_expire };
        write_row_lines(&mut line, "stock", &[row]);
        String::from_utf8(line).unwrap()
    };
    assert_eq!(format_line(&["east"]), format_line(&[]));
    assert_eq!(format_line(&["east", "north"]), format_line(&["north"]));
    assert!(format_line(&["north"]).contains("north"));
}
