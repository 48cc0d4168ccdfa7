//! Examples of what each operation does.

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::operation::Effect;
use stampede_protocol::result::{read_scan_result, write_scan_result};
use stampede_protocol::{
    Comparison, EncodeValue, Placeholder, Row, Scan, ScanPage, Transaction, Value, VersionedRow,
};

const KEY: (&str, &str) = ("stock", "sku-7");
const VERSION: u64 = 9;

/// Returns the row after the operations that `build` adds.
pub fn apply(
    row: Option<&Row>,
    build: impl FnOnce(&mut Transaction),
) -> Result<Option<Row>, Error> {
    let mut transaction = Transaction::new();
    build(&mut transaction);
    transaction.validate()?;
    transaction.iterate().try_fold(row.cloned(), |row, operation| {
        let current = row.as_ref().map(|row| VersionedRow { row: row.to_ref(), version: VERSION });
        Ok(match operation.apply(current, &mut Vec::new())? {
            Effect::Unchanged => row,
            Effect::Write(written) => Some(written.to_row()),
            Effect::Delete => None,
        })
    })
}

fn list_true_comparisons(row: &Row, operand: impl EncodeValue + Copy) -> String {
    let is_true = |comparison: &Comparison| {
        apply(Some(row), |t| _ = t.check(KEY).if_field("x", *comparison, operand)).is_ok()
    };
    Vec::from_iter(Comparison::ALL.into_iter().filter(is_true).map(Comparison::get_name)).join(" ")
}

#[test]
fn comparisons_follow_types() {
    let row = Row::new().with("x", 5);
    assert_eq!(list_true_comparisons(&row, 5.0), "eq lte gte");
    assert_eq!(list_true_comparisons(&row, 5.5), "ne lt lte");
    assert_eq!(list_true_comparisons(&row, "5"), "ne");
    assert_eq!(list_true_comparisons(&row, f64::NAN), "ne");
    assert_eq!(list_true_comparisons(&Row::new(), 5), "");
    assert_eq!(list_true_comparisons(&Row::new().with("x", "b"), "ab"), "ne gt gte");
    assert_eq!(list_true_comparisons(&Row::new().with("x", Value::Null), &Value::Null), "eq");
}

#[test]
fn equality_is_the_same_within_lists_and_maps() {
    let wrap = |value: &Value| Value::List(vec![Value::Map([("n".into(), value.clone())].into())]);
    let is_equal = |left: &Value, right: &Value| {
        list_true_comparisons(&Row::new().with("x", left), right).starts_with("eq")
    };
    let floats = [20.0, 20.5, 0.0, -0.0, f64::NAN, 2_f64.powi(53)].map(Value::from);
    let integers = [20, 0, (1_i64 << 53) + 1].map(Value::from);
    let lists = [0, 1, 2].map(|length| Value::List(vec![20.into(); length]));
    let maps = ["a", "b"].map(|name| Value::Map([(name.into(), 20.into())].into()));
    let values = [&floats[..], &integers, &lists, &maps, &[Value::Null, "20".into()]].concat();
    for left in &values {
        for right in &values {
            let expected = is_equal(left, right);
            assert_eq!(is_equal(&wrap(left), &wrap(right)), expected, "{left:?}, {right:?}");
        }
    }
    assert!(is_equal(&wrap(&20.into()), &wrap(&20.0.into())));
    assert!(!is_equal(&lists[1], &lists[2]) && !is_equal(&maps[0], &maps[1]));
}

#[test]
fn integers_compare_exactly_with_floats() {
    let row = Row::new().with("x", (1_i64 << 53) + 1);
    assert_eq!(list_true_comparisons(&row, 2_f64.powi(53)), "ne gt gte");
    assert_eq!(list_true_comparisons(&Row::new().with("x", i64::MAX), 2_f64.powi(63)), "ne lt lte");
}

#[test]
fn absent_row_has_version_zero() {
    let row = Row::new();
    assert!(apply(None, |t| _ = t.check(KEY).if_version(0).if_exists(false)).is_ok());
    assert!(apply(Some(&row), |t| _ = t.check(KEY).if_version(VERSION).if_exists(true)).is_ok());
    assert!(apply(Some(&row), |t| _ = t.check(KEY).if_version(0)).is_err());
    let error = apply(Some(&row), |t| _ = t.insert(KEY, &row)).unwrap_err();
    assert_eq!(error.code, ErrorCode::ConditionFailed);
}

#[test]
fn update_creates_absent_rows_and_fields() {
    let row = apply(None, |t| _ = t.update(KEY).append("log", &[1]).add("count", -2).remove("x"));
    let expected = Row::new().with("count", -2).with("log", Value::List(vec![1.into()]));
    assert_eq!(row, Ok(Some(expected)));
}

#[test]
fn update_errors_name_the_field() {
    let row = Row::new().with("count", i64::MAX).with("name", "boots");
    let overflow = apply(Some(&row), |t| _ = t.update(KEY).add("count", 1)).unwrap_err();
    assert_eq!(
        overflow.to_string(),
        "invalid_request: update in table \"stock\", key \"sku-7\": add of 1 to field \"count\" \
         overflows a 64-bit integer"
    );
    let wrong_type = apply(Some(&row), |t| _ = t.update(KEY).append("name", &[1])).unwrap_err();
    assert!(wrong_type.message.ends_with("cannot append to field \"name\", whose type is string"));
}

#[test]
fn condition_on_a_placeholder_is_invalid_whatever_the_rows_hold() {
    let (east, north) = (("stock", "lamp", "east"), ("stock", "lamp", "north"));
    let validate = |add_writes: &dyn Fn(&mut Transaction)| {
        let mut transaction = Transaction::new();
        transaction.update(east).set("time", Placeholder::CommitTime);
        add_writes(&mut transaction);
        (transaction.update_first_of("stock", "lamp", ["west", "east"]))
            .if_field("available", Comparison::Gte, 1)
            .if_field("time", Comparison::Gt, 0);
        transaction.validate().map(drop).map_err(|error| (error.code, error.operation_index))
    };
    let refuse = |index| Err((ErrorCode::InvalidRequest, Some(index)));
    assert_eq!(validate(&|_| {}), refuse(1));
    assert_eq!(validate(&|t| _ = t.update(east).append("time", &[1])), refuse(2));
    assert_eq!(validate(&|t| _ = t.delete(north)), refuse(2));
    assert_eq!(validate(&|t| _ = t.update(east).set("time", 1)), Ok(()));
    assert_eq!(validate(&|t| _ = t.delete(east)), Ok(()));
    let move_placeholder = |t: &mut Transaction| {
        t.put(east, &Row::new().with("other", Placeholder::CommitTime));
        t.put(north, &Row::new().with("time", Placeholder::CommitTime));
    };
    assert_eq!(validate(&move_placeholder), Ok(()));
}

#[test]
fn comparison_that_can_never_be_true_is_invalid() {
    let nan = Value::Float(f64::NAN);
    for operand in [Value::Null, Value::List(Vec::new()), Value::Map(Default::default()), nan] {
        for comparison in Comparison::ALL {
            let is_valid = comparison == Comparison::Ne
                || comparison == Comparison::Eq && !matches!(operand, Value::Float(_));
            let [mut plain, mut defaulted] = [Transaction::new(), Transaction::new()];
            plain.check(KEY).if_field("field", comparison, &operand);
            defaulted.check(KEY).if_field_or("field", comparison, &operand, 0);
            for transaction in [plain, defaulted] {
                let code = transaction.validate().err().map(|error| error.code);
                assert_eq!(
                    code,
                    (!is_valid).then_some(ErrorCode::InvalidRequest),
                    "{transaction:?}"
                );
            }
        }
    }
}

#[test]
fn false_comparison_names_both_types_if_they_differ() {
    let row = Row::new().with("text", "3").with("float", 0.5).with("integer", 0);
    let mismatch = "is false, because the field has type string and the operand has type integer";
    for (field, suffix) in
        [("text", mismatch), ("float", "is false"), ("integer", "is false"), ("absent", "is false")]
    {
        let result = apply(Some(&row), |t| _ = t.check(KEY).if_field(field, Comparison::Gte, 1));
        let error = result.unwrap_err();
        assert!(
            error.code == ErrorCode::ConditionFailed && error.message.ends_with(suffix),
            "{error}"
        );
    }
}

fn scan_page(sort_keys: &[&'static str], scan: &Scan) -> ScanPage {
    let row = VersionedRow { row: Default::default(), version: VERSION };
    let rows = list_in_range(sort_keys, scan.to_ref()).into_iter().map(|key| (key, row));
    let mut results = Vec::new();
    write_scan_result(&mut results, scan.limit, rows);
    read_scan_result(&mut &results[..]).unwrap()
}

fn list_in_range(
    sort_keys: &[&'static str],
    scan: stampede_protocol::operation::ScanRef,
) -> Vec<&'static [u8]> {
    let mut keys = Vec::from_iter(sort_keys.iter().map(|key| key.as_bytes()));
    keys.retain(|key| scan.contains(key));
    if scan.reverse {
        keys.reverse();
    }
    keys
}

#[test]
fn cursor_continues_in_both_directions() {
    let sort_keys = ["", "a", "b", "b\0", "ba", "c"];
    for (reverse, expected) in [(false, "b b\0|ba"), (true, "ba b\0|b")] {
        let scan = Scan::new().with_prefix("b").with_reverse(reverse).with_limit(2);
        let first = scan_page(&sort_keys, &scan);
        let second = scan_page(&sort_keys, &scan.with_cursor(first.get_cursor().unwrap()));
        assert_eq!(second.get_cursor(), None);
        let pages = [first, second]
            .map(|page| Vec::from_iter(page.rows.into_iter().map(|row| row.sort_key)).join(&b' '));
        assert_eq!(pages.join(&b'|'), expected.as_bytes());
    }
}

#[test]
fn prefix_of_maximal_bytes_has_no_end() {
    assert_eq!(Scan::new().with_prefix([0xff, 0xff]).end, None);
    assert_eq!(Scan::new().with_prefix([0x01, 0xff]).end, Some(vec![0x02]));
}

#[test]
fn range_check_covers_the_row_that_proved_the_cursor() {
    let scan = Scan::new().with_limit(1);
    let mut transaction = Transaction::new();
    transaction.check_range("orders", "shopper", &scan, &scan_page(&["a", "c", "e"], &scan));
    transaction.validate().unwrap();
    let range = transaction.iterate().next().unwrap().get_scan().unwrap();
    let is_valid = |sort_keys: &[&'static str], version| {
        range
            .check_rows(list_in_range(sort_keys, range).into_iter().map(|key| (key, version)))
            .is_ok()
    };
    assert!(is_valid(&["a", "c", "d"], VERSION));
    assert!(!is_valid(&["a", "c"], VERSION + 1));
    assert!(!is_valid(&["a"], VERSION));
    assert!(!is_valid(&["a", "b", "c"], VERSION));
}
