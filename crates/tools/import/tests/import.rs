//! Tests of the readers with files as people save them.

use rand::prelude::*;
use stampede_import::{
    ColumnType, CsvOptions, CsvReader, CsvSchema, DecimalSeparator, Encoding, ImportError,
    JsonLinesReader, RowReader, decode_text,
};
use stampede_protocol::{Row, Transaction, Value};

type Rows = Vec<(String, Row)>;

fn read_rows(mut reader: impl RowReader) -> Result<Rows, ImportError> {
    let (mut rows, mut put) = (Vec::new(), Transaction::new());
    while reader.read_row(&mut put)?.is_some() {
        let operation = put.iterate().next().unwrap();
        let key = String::from_utf8(operation.key.to_vec()).unwrap();
        rows.push((key, operation.get_row().unwrap().to_row()));
    }
    Ok(rows)
}

fn infer_schema(text: &[u8], options: CsvOptions) -> Result<CsvSchema, ImportError> {
    let options = CsvOptions { table: "stock".into(), key_column: "sku".into(), ..options };
    CsvSchema::infer_from(decode_text(text, None), options)
}

fn read_csv(text: impl AsRef<[u8]>, options: CsvOptions) -> Result<Rows, String> {
    infer_schema(text.as_ref(), options)
        .and_then(|schema| read_rows(CsvReader::new(decode_text(text.as_ref(), None), &schema)?))
        .map_err(|error| error.to_string())
}

fn get_notices(text: &str, options: CsvOptions) -> Vec<String> {
    let schema = infer_schema(text.as_bytes(), options).unwrap();
    schema.get_notices().iter().map(ToString::to_string).collect()
}

fn create_stock_rows() -> Rows {
    vec![
        ("007".into(), Row::new().with("count", 1200).with("name", "Café").with("price", 2.5)),
        ("b".into(), Row::new().with("count", -3).with("price", 4.0)),
    ]
}

#[test]
fn csv_layouts_give_the_same_rows() {
    let plain = "sku,name,count,price\n007,Café,1200,2.5\nb,,-3,4\n";
    let utf16 = format!("\u{feff}{}", plain.replace(',', "\t"));
    let variants: [Vec<u8>; _] = [
        plain.into(),
        plain.trim_end().into(),
        plain.replace('-', "−").into(),
        format!("\u{feff}{}", plain.replace('\n', "\r\n")).into(),
        plain.replace('\n', "\r").into(),
        plain.replace('\n', ",,\n,,,\n\n").into(),
        plain.replace(',', " | ").replace("sku", "SKU").into(),
        format!("sep=;\nSKU\nStock list, 2027\n\n{}", plain.replace(',', ";")).into(),
        plain.replace("\nb", "\nsku,name,count,price\nb").into(),
        utf16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    for variant in variants {
        let rows = read_csv(&variant, CsvOptions::default());
        assert_eq!(rows, Ok(create_stock_rows()), "{}", String::from_utf8_lossy(&variant));
    }
}

#[test]
fn decimal_comma_requires_the_option() {
    let text = "sku;name;count;price\n007;Café;1.200;2,5\nb;;-3;4\n";
    let error = read_csv(text, CsvOptions::default()).unwrap_err();
    assert!(error.starts_with("line 2: \"1.200\" in column \"count\" is ambiguous"), "{error}");
    let decimal_separator = Some(DecimalSeparator::Comma);
    let rows = read_csv(text, CsvOptions { decimal_separator, ..CsvOptions::default() });
    assert_eq!(rows, Ok(create_stock_rows()));
}

#[test]
fn codes_stay_text_and_types_can_be_given() {
    let text = "sku,zip,size,tags\na,12345,42,\"[1]\"\nb,01234,XL,null\n";
    let column_types = vec![("size".into(), ColumnType::String), ("tags".into(), ColumnType::Json)];
    let rows = read_csv(text, CsvOptions { column_types, ..CsvOptions::default() }).unwrap();
    let expected = r#"{"size": String("42"), "tags": List([Integer(1)]), "zip": String("12345")}"#;
    assert_eq!(format!("{:?}", rows[0].1), expected);
}

#[test]
fn types_widen_to_keep_the_last_cell_of_a_long_file() {
    let cases: [(&str, &str, Value, Value); _] = [
        ("4000", "0012345678905", "4000".into(), "0012345678905".into()),
        ("38", "XL", "38".into(), "XL".into()),
        ("38", "+4930123", "38".into(), "+4930123".into()),
        ("38", "-007", "38".into(), "-007".into()),
        ("38", "12E3", "38".into(), "12E3".into()),
        ("38", "99999999999999999999", "38".into(), "99999999999999999999".into()),
        ("38", "TRUE", "38".into(), "TRUE".into()),
        ("TRUE", "maybe", "TRUE".into(), "maybe".into()),
        ("2.50", "9007199254740993", "2.50".into(), "9007199254740993".into()),
        ("2.50", "0.12345678901234567890", "2.50".into(), "0.12345678901234567890".into()),
        ("2.50", "1.0e-400", "2.50".into(), "1.0e-400".into()),
        ("38", "9007199254740993", 38.into(), 9_007_199_254_740_993_i64.into()),
        ("38", "2.5", 38.0.into(), 2.5.into()),
        ("0.0", "1e-05", 0.0.into(), 0.000_01.into()),
        ("2.50", "0.10000000000000001", 2.5.into(), 0.1.into()),
    ];
    for (cell, last_cell, expected, expected_last) in cases {
        let text = format!("sku,n\n{}b,{last_cell}\n", format!("a,{cell}\n").repeat(1500));
        let notices = get_notices(&text, CsvOptions::default()).concat();
        let is_named = notices.starts_with(&format!("line 1502: {last_cell:?} makes column"));
        assert_eq!(is_named, matches!(expected, Value::String(_)), "{last_cell}: {notices}");
        let rows = read_csv(&text, CsvOptions::default()).unwrap();
        assert_eq!(rows[0].1, Row::new().with("n", expected));
        assert_eq!(rows[1500].1, Row::new().with("n", expected_last));
    }
}

#[test]
fn quoted_keys_and_cells_are_kept_exactly() {
    let mut rng = StdRng::seed_from_u64(1);
    let characters = [' ', '\t', '\r', '\n', '"', ',', ';', '\0', '\u{a0}', '\u{fffd}', 'é', '7'];
    let mut create_text = || {
        let mut text = Vec::from_iter((0..6).map(|_| *characters.choose(&mut rng).unwrap()));
        text.insert(rng.random_range(0..=6), 'x');
        String::from_iter(text)
    };
    let mut text = "sku,n\r\n".to_owned();
    let mut expected = Rows::new();
    for _ in 0..20_000 {
        let cells = [create_text(), create_text()];
        text +=
            &cells.each_ref().map(|cell| format!("\"{}\"", cell.replace('"', "\"\""))).join(",");
        text += "\r\n";
        let [key, cell] = cells;
        expected.push((key, Row::new().with("n", cell)));
    }
    assert!(read_csv(text, CsvOptions::default()).unwrap() == expected);
}

#[test]
fn byte_order_mark_of_a_concatenated_file_is_not_content() {
    let mut text = String::from("sku,n\n");
    let mut expected = Rows::new();
    // U+FEC0 and U+FF21 start with two bytes and one byte of the mark. Some marks span two read buffers.
    for index in 0..10_000 {
        text += &format!("\u{feff}a{index},1\n\u{feff}\"b,\",1\n\u{fec0},1\n\u{ff21} c,1\n");
        text += "\"\u{feff}d\n\u{feff}\",1\n\u{feff}\r\n\u{feff}";
        let keys = [&format!("a{index}"), "b,", "\u{fec0}", "\u{ff21} c", "\u{feff}d\n\u{feff}"];
        expected.extend(keys.map(|key| (key.into(), Row::new().with("n", 1))));
    }
    let rows = read_csv("sku,n\n\u{feff}a0,1\n", CsvOptions::default()).unwrap();
    assert_eq!(rows, expected[..1]);
    assert!(read_csv(text, CsvOptions::default()).unwrap() == expected);
}

#[test]
fn quoted_header_after_a_byte_order_mark_is_not_a_row() {
    let read_keys = |text| {
        let rows = read_csv(text, CsvOptions::default()).unwrap();
        Vec::from_iter(rows.into_iter().map(|(key, _)| key))
    };
    let text = "sku\r\na\r\n\u{feff}\"sku\"\r\n\"b\"\r\n";
    assert_eq!(read_keys(text), ["a", "b"]);
    let notices = get_notices(text, CsvOptions::default());
    assert_eq!(notices, ["line 3: skipped, because it repeats the header"]);
    // The quotes are an escape unless they directly follow the mark.
    assert_eq!(read_keys("sku\n\u{feff}a\n\"sku\"\n"), ["a", "sku"]);
    assert_eq!(read_keys("sku\na\n\u{feff}\n\"sku\"\n"), ["a", "sku"]);
    let error = read_csv("sku,n\na,x\n\u{feff}\"sku\",m\n", CsvOptions::default()).unwrap_err();
    assert!(error.contains("header"), "{error}");
}

#[test]
fn skipped_and_altered_content_is_named() {
    let text = "Stock\nsku,n,m\na , 1,9007199254740993\n\u{feff}sku,n,m\nb ,2,2.5\n";
    let column_types = vec![("m".into(), ColumnType::Float)];
    let expected = [
        "line 1: skipped, because the header is on line 2",
        r#"line 3: "a " in column "sku" is trimmed; quote it to keep its white space (and 1 more)"#,
        r#"line 3: "9007199254740993" in column "m" is rounded to a float"#,
        "line 4: skipped, because it repeats the header",
    ];
    assert_eq!(get_notices(text, CsvOptions { column_types, ..CsvOptions::default() }), expected);

    let column_types = vec![("n".into(), ColumnType::Integer)];
    let options = CsvOptions { column_types, ..CsvOptions::default() };
    let error = read_csv("sku,n\na,2.0\nb,1.00000000000000000001\n", options).unwrap_err();
    assert!(error.starts_with("line 3: "), "{error}");
}

#[test]
fn csv_errors_name_the_line() {
    let cases: [(&[u8], &str); _] = [
        (b"sku,n\r\na,1\r\n\r\nb,2\r\nc,5%\r\n", "line 5: \"5%\" in column \"n\" is not of"),
        (b"sku,n\na,\"x\ny\"\nb", "line 4: the header has 2 columns, the record only 1"),
        (b"sku,n\na,1,2\n", "line 2: \"2\" is in column 3, which has no name"),
        (b"sku,n\ra,\"x\r\ny\"\rb,\"XL\" shirt", "line 4: column 2 has text after its closing"),
        (b"sku,n,m\na,\xc3,\xa9\n", "line 2: the text is not UTF-8"),
        (b"\xff\xfes\0k\0u\0\n\0a\0\0\xd8\n\0", "line 2: the text is not UTF-8, or not in"),
        (b"sku,n\n,1\n", "line 2: the key column \"sku\" is empty"),
        (b"sku,n\na,x\nb,\"y\nc,z\n", "line 3: a quoted cell has no closing quote"),
        (b"sku,n\na,caf\xe9\n", "line 2: the text is not UTF-8"),
        (b"sku,n\ntotal,1\na,1\nTotal,2\n", "line 4: the last record, \"Total\", looks like a sum"),
        (b"sku,n\na,$4.25\n", "line 2: \"$4.25\" in column \"n\" is not of"),
        (b"sku,n,n\n", "line 1: the header has two columns \"n\""),
        (b"id,n\n", "line 1: the header has no column \"sku\", only \"id\", \"n\""),
        (b"", "line 1: there is no header"),
    ];
    for (text, expected_start) in cases {
        let error = read_csv(text, CsvOptions::default()).unwrap_err();
        assert!(error.starts_with(expected_start), "{error}");
    }
    let oversized = format!("sku,n\na,\"{}", "x\n".repeat(5 << 20));
    let error = read_csv(oversized, CsvOptions::default()).unwrap_err();
    assert!(error.starts_with("line 2: the record exceeds"), "{error}");
}

#[test]
fn json_lines_tolerate_blank_lines_and_legacy_encodings() {
    let text = b"\r\n{\"table\":\"t\",\"key\":\"caf\xe9\",\"row\":{\"n\":1}}\r\n  \n";
    let input = decode_text(&text[..], Encoding::for_label(b"windows-1252"));
    let rows = read_rows(JsonLinesReader::new(input)).unwrap();
    assert_eq!(rows, [("café".to_owned(), Row::new().with("n", 1))]);
}

#[test]
fn json_lines_errors_name_the_line() {
    for (line, expected_text) in [
        (r#"{"table":"t","key":"k"}"#, "missing field `row` at column 23"),
        (r#"{"table":"t","key":7,"row":{}}"#, "key: invalid type: integer `7`"),
        (r#"{"table":"$keys","key":"k","row":{}}"#, "reserved"),
        (r#"{"table":"","key":"k","row":{}}"#, "table is empty"),
        ("{", "one complete object on each line"),
    ] {
        let text = format!("{{\"table\":\"t\",\"key\":\"k\",\"row\":{{}}}}\n\n{line}\n");
        let error = read_rows(JsonLinesReader::new(text.as_bytes())).unwrap_err().to_string();
        assert!(error.starts_with("line 3: ") && error.contains(expected_text), "{error}");
    }
}

fn read_keys(text: &str) -> Result<String, String> {
    let rows = read_csv(text, CsvOptions::default())?;
    Ok(Vec::from_iter(rows.into_iter().map(|(key, _)| key)).join(" "))
}

#[test]
fn only_headers_and_titles_are_skipped() {
    for text in [
        "sku,tags\na,winter\nb,metal|sku|gift\n",
        "sku\ttags\na\tmetal, sku, gift\nb\tleather, winter, shoe\n",
        "brand,sku\nShell,a\nTotal,b\n",
        "sku,kind\na,\"sku\"\nb,name\n",
        "Sorted by,SKU\nsku,name,n\na,Boots,12\nb,Hat,7\n",
        "sku,n\na,12\nSKU,N\nb,7\n",
        "sku,n\na,12\nsku,n,\nb,7,\n",
        "Stock report,\nsku,n\na,12\nStock report,\nsku,n\nb,7\n",
        "\"name\", \"sku\"\n\"Boots, red\", \"a\"\n  \n \"Hat\",\t\"b\" \n ",
        "sku\na\nb\n",
    ] {
        assert_eq!(read_keys(text).as_deref(), Ok("a b"), "{text}");
    }
    assert_eq!(read_keys("sku\na\n\"SKU\"\n").as_deref(), Ok("a SKU"));
    read_keys(&format!("sku,kind\n{}b,sku\n", "a,name\n".repeat(20))).unwrap();
}

#[test]
fn ambiguous_headers_titles_and_totals_are_errors() {
    for (text, expected_start) in [
        ("Report,sorted by,SKU\nsku,name,n\n1,Boots,12\n", "line 2: this may be a header"),
        ("Report,sorted by,sku\nsku,name,n\n1,Boots,12\n", "line 2: this may be a header"),
        ("Report,by,SKU\nMade,by,Ann\nsku,name,n\n1,Boots,12\n", "line 3: this may be a header"),
        (
            "sku,name,color\na,Boots,red\nsku,color,name\nb,blue,Hat\n",
            "line 3: this may be a header",
        ),
        ("Sorted by,sku\nDate,2026-01-01\n\nsku,n\na,5\n", "line 4: this may be a header"),
        ("sku,name,n\na,Boots,5\nid,n,name\nb,7,Hat\n", "line 3: this may be a header"),
        ("May,\nAll,\nsku,n\na,5\nJune,\nAll,\nsku,n\n", "line 5: this may be the title"),
        ("sku,name\na,Boots\nname,sku\nHat,b\n", "line 3: this may be a header"),
        ("sku,2026\na,1\nsku,2027\nb,2\n", "line 3: this may be a header"),
        ("sku\na\nmetal|sku|gift\n", "line 3: this may be a header"),
        ("sku,tags\na,winter\nb,metal,sku\n", "line 3: \"sku\" is in column 3, which has no name"),
        ("May,\nsku,n\na,12\nJune,\nsku,n\nb,7\n", "line 4: this may be the title"),
        ("name,sku,n\nBoots,a,12\nTotal,1,12\n", "line 3: the last record, \"Total\""),
        ("sku,n\na,3\nb,-$1.00\n", "line 3: \"-$1.00\" in column"),
        ("sku,n\na,3\nb,($1.00)\n", "line 3: \"($1.00)\" in column"),
        ("sku,n\na,3\nb,\" $1.00 \"\n", "line 3: \"$1.00\" in column"),
    ] {
        let result = read_keys(text);
        assert!(
            result.as_ref().is_err_and(|error| error.starts_with(expected_start)),
            "{text}{result:?}"
        );
    }
}

#[test]
fn exponents_and_quoted_padding_are_kept() {
    use DecimalSeparator::{Comma, Point};
    let cases: [(&str, _, Value); _] = [
        ("1e-05", Some(Point), 0.000_01.into()),
        ("1,5E+03", Some(Comma), 1500.into()),
        ("1,5005E+03", Some(Comma), 1500.5.into()),
        ("12E3", Some(Point), "12E3".into()),
        ("\" 12 \"", None, " 12 ".into()),
        ("\" true\"", None, " true".into()),
        (" 12 ", None, 12.into()),
    ];
    for (cell, decimal_separator, expected) in cases {
        let options = CsvOptions { decimal_separator, ..CsvOptions::default() };
        let rows = read_csv(format!("sku;n\na;{cell}\n"), options).unwrap();
        assert_eq!(rows[0].1, Row::new().with("n", expected));
    }
}

#[test]
fn tab_separated_column_needs_evidence_of_a_decimal_point() {
    let error = read_keys("sku\tn\na\t1.200\nb\t35\n").unwrap_err();
    assert!(error.starts_with("line 2: \"1.200\" in column \"n\" is ambiguous"), "{error}");
    for other_cell in ["2.5", "0.125", "XL"] {
        read_keys(&format!("sku\tn\na\t1.200\nb\t{other_cell}\n")).unwrap();
    }
}

#[test]
fn total_above_a_footer_or_a_repeated_header_is_an_error() {
    for rest in ["Exported today,\n", "sku,n\nb,2\n"] {
        let error = read_keys(&format!("sku,n\na,15\nTotal,15\n{rest}")).unwrap_err();
        assert!(error.starts_with("line 3: the last record, \"Total\""), "{error}");
    }
}

#[test]
fn explicit_float_accepts_the_exponent_of_a_spreadsheet() {
    let column_types = [("n".to_owned(), ColumnType::Float)].into();
    let rows = read_csv("sku,n\na,1E-05\n", CsvOptions { column_types, ..CsvOptions::default() });
    assert_eq!(rows.unwrap()[0].1, Row::new().with("n", 0.000_01));
}

#[test]
fn total_above_footers_of_several_cells_is_an_error() {
    for text in [
        "sku,n\na,5\nb,10\nTotal,15\nPrinted by,Ann\n",
        "sku,n\na,5\nb,10\nTotal,15\nPage,1\n",
        "sku,n\na,0.1\nb,0.2\nTotal,0.3\nc,4\n",
        "sku,n\na,5\nb,10\nTotal,99\nPrinted by,Ann\nDate,2026-01-01\nEnd,\n",
        "sku,n\na,5\nb,10\nTotal,99\nPrinted by,Ann\nsku,n\nc,1\n",
        "sku,n\na,\"1,200\"\nb,$3\nTotal,\"1,203\"\nPrinted by,Ann\n",
        "sku,name,n\na,Boots,5\nb,Hat,\nTotal,2 items,5\nPrinted by,Ann,\n",
        "sku,n,price\na,5,2\nb,10,4\nTotal,15,3\nPage,1,of 1\n",
        "sku,n\na,5\nb,10\nTotal,15 units\nPrinted by,Ann\n",
        "name,sku,n\nBoots,1,5\nHat,2,10\nTotal,2,15\nPrinted by,Ann,\n",
    ] {
        let result = read_keys(text);
        let is_expected = |error: &String| error.starts_with("line 4: ") && error.contains("sum");
        assert!(result.as_ref().is_err_and(is_expected), "{text}{result:?}");
    }
}

#[test]
fn row_with_the_label_of_a_total_is_imported_with_a_notice() {
    for text in [
        "sku,n\na,5\nb,10\ntotal,7\nc,3\n",
        "sku,n\na,0\nb,0\ntotal,0\nc,0\n",
        "sku,n\na,5\nb,10\ntotal,7\nc,n/a\nd,3\n",
        "sku,german\na,ein\nbe,sein\nsum,Summe\ntree,Baum\n",
        "sku,brand\n1,Shell\n2,Aral\n3,Total\n4,Esso\n",
        "rank,sku,n\n1,Shell,5\n2,Aral,6\n3,Total,7\n4,Esso,\n",
        "sku,name,n\na,Boots,5\nb,Hat,\ntotal,Oil,\nc,Cap,\n",
    ] {
        let rows = read_csv(text, CsvOptions::default()).expect(text);
        assert_eq!(rows.len(), text.lines().count() - 1);
        let notices = get_notices(text, CsvOptions::default());
        assert!(notices.iter().any(|notice| notice.contains("is read as a row")), "{text}");
    }
}

#[test]
fn column_of_whole_numbers_is_integer_or_gets_a_notice() {
    let cases: [(&str, &str, Value); _] = [
        ("12.0", "30.0", 12.into()),
        ("12.00", "30", 12.into()),
        ("1.2E+01", "0.0", 12.into()),
        ("12.0", "9007199254740993", 12.into()),
        ("+12", "+30", "+12".into()),
        ("012", "030", "012".into()),
        ("\" 12\"", "\" 30\"", " 12".into()),
    ];
    for (cell, other_cell, expected) in cases {
        let text = format!("sku,n\na,{cell}\nb,\nc,{other_cell}\n");
        let rows = read_csv(&text, CsvOptions::default()).unwrap();
        assert_eq!(rows[0].1, Row::new().with("n", expected));
        let notices = get_notices(&text, CsvOptions::default()).concat();
        assert!(notices.starts_with("line 2: ") && notices.contains("column \"n\""), "{text}");
    }
    let column_types = vec![("n".into(), ColumnType::Float)];
    let rows = read_csv("sku,n\na,12.0\n", CsvOptions { column_types, ..CsvOptions::default() });
    assert_eq!(rows.unwrap()[0].1, Row::new().with("n", 12.0));
}

#[test]
fn explicit_boolean_accepts_the_spellings_of_databases() {
    let column_types = vec![("active".into(), ColumnType::Boolean)];
    let options = CsvOptions { column_types, ..CsvOptions::default() };
    for (true_cell, false_cell) in [("t", "f"), ("1", "0"), ("Yes", "NO"), ("Y", "N")] {
        let text = format!("sku,active\na,{true_cell}\nb,{false_cell}\n");
        let rows = read_csv(&text, options.clone()).unwrap();
        assert_eq!(rows[0].1, Row::new().with("active", true));
        assert_eq!(rows[1].1, Row::new().with("active", false));
        assert_ne!(read_csv(&text, CsvOptions::default()).unwrap(), rows);
    }
    assert!(read_csv("sku,active\na,2\n", options).unwrap_err().starts_with("line 2: \"2\""));
}

#[test]
fn value_may_equal_the_name_of_the_key_column() {
    for text in [
        "sku,name,unit\n1,Ann,box\n2,Bob,SKU\n",
        "\"sku\",\"unit\"\n\"1\",\"box\"\n\"2\",\"sku\"\n",
        "unit,sku\nbox,1\nSKU,2\n",
    ] {
        assert_eq!(read_keys(text).as_deref(), Ok("1 2"), "{text}");
        let notices = get_notices(text, CsvOptions::default()).concat();
        assert!(notices.starts_with("line 3: ") && notices.contains("read as a value"), "{text}");
    }
}

#[test]
fn subtotal_with_any_label_is_named() {
    let error = read_keys("sku,n\na,12\nb,30\nSubtotal,42\nc,1\n").unwrap_err();
    assert!(error.starts_with("line 4: \"Subtotal\" is the sum"), "{error}");
    for (text, expected_start, expected_end) in [
        ("sku,n\na,12\nb,30\nSumme,42\n", "line 4: \"Summe\"", "total"),
        ("sku,n,price\na,12,2\nb,30,4\nSumme,42,\nc,1,1\n", "line 4: \"Summe\"", "total"),
        ("sku,n\na,5\nb,5\nAll hats,10\nc,1\nd,6\nAll caps,7\n", "line 4: \"All hats\"", "1 more)"),
        ("sku,n\na,5\nAll hats,5\nc,1\nd,6\nAll caps,7\n", "line 6: \"All caps\"", "total"),
        ("sku,n\na,5\nsku,n\nc,3\nd,4\nSomme,7\n", "line 6: \"Somme\"", "total"),
    ] {
        let notice = get_notices(text, CsvOptions::default()).pop().expect(text);
        assert!(notice.starts_with(expected_start) && notice.ends_with(expected_end), "{notice}");
    }
    assert_eq!(get_notices("sku,rank,n\na,1,5\nb,2,5\nc,3,5\n", CsvOptions::default()).len(), 0);
}

fn set_column_type(name: &str, column_type: ColumnType) -> CsvOptions {
    CsvOptions { column_types: vec![(name.into(), column_type)], ..CsvOptions::default() }
}

#[test]
fn explicit_type_does_not_resolve_an_ambiguous_point() {
    for delimiter in ["\t", "|"] {
        let text = "sku,count\nboots,12\nmug,25.000\n".replace(',', delimiter);
        for column_type in [ColumnType::Integer, ColumnType::Float] {
            let error = read_csv(&text, set_column_type("count", column_type)).unwrap_err();
            assert!(
                error.starts_with("line 3: \"25.000\" in column \"count\" is ambiguous"),
                "{error}"
            );
        }
        let decimal_separator = Some(DecimalSeparator::Comma);
        let options =
            CsvOptions { decimal_separator, ..set_column_type("count", ColumnType::Integer) };
        assert_eq!(read_csv(&text, options).unwrap()[1].1, Row::new().with("count", 25_000));
    }
}

#[test]
fn stray_quotes_that_enclose_records_are_reported() {
    let text = "sku,name,count\ncable,\"Pro cable,7\nlamp,Lamp,40\nmonitor,Monitor 27\",3\n";
    let expected = "line 2: the quotes in column \"name\" enclose lines that look like records";
    assert!(get_notices(text, CsvOptions::default())[0].starts_with(expected));
    for text in [text.replace(',', "\t"), "sku\tname\na\t\"\r\nb\t\"\r\n".to_owned()] {
        assert!(read_csv(&text, CsvOptions::default()).unwrap_err().starts_with(expected));
        assert!(
            get_notices(&text, set_column_type("name", ColumnType::String))[0]
                .starts_with(expected)
        );
    }
    let text = "sku\tname\tcount\ncable\t\"Pro\ncable\"\t7\n";
    assert!(get_notices(text, CsvOptions::default()).is_empty());
}

#[test]
fn json_cell_takes_no_placeholder() {
    let text = "sku\ttime\na\t{\"$commit_time\": true}\n";
    let error = read_csv(text, set_column_type("time", ColumnType::Json)).unwrap_err();
    assert!(error.starts_with("line 2: an import takes no $chosen or $commit_time"), "{error}");
}

#[test]
fn digit_groups_between_commas_are_reported() {
    let text = "sku,count\nboots,12\nlamp,1.250\nmug,25.000\n";
    for options in [CsvOptions::default(), set_column_type("count", ColumnType::Integer)] {
        let error = read_csv(text, options).unwrap_err();
        assert!(error.starts_with("line 3: \"1.250\" in column \"count\" is ambiguous"), "{error}");
    }
    let options = set_column_type("count", ColumnType::Integer);
    assert!(get_notices("sku,count\nmug,25.000\n", options).concat().contains("is ambiguous"));
    for cells in [["1.250", "12.000"], ["1.251", "12"], ["0.250", "12"]] {
        let text = format!("sku,kg\na,{}\nb,{}\n", cells[0], cells[1]);
        let rows = read_csv(&text, CsvOptions::default()).unwrap();
        assert_eq!(rows[1].1, Row::new().with("kg", 12.0), "{text}");
    }
}

#[test]
fn subtotal_of_one_row_or_of_equal_rows_is_named() {
    for (text, expected) in [
        ("sku,n\na,5\nHats Total,5\nc,1\n", "line 3: \"Hats Total\""),
        ("sku,n,price\na,5,2\nb,6,4\nSubtotal: hats,11,3\n", "line 4: \"Subtotal: hats\""),
        ("sku,name,n\na,Hut,5\nSumme,,5\nc,Kappe,1\n", "line 3: \"Summe\""),
        ("sku,n\na,1\nsku,n\nc,3\nd,3\nSumme,6\n", "line 6: \"Summe\""),
    ] {
        let notice = get_notices(text, CsvOptions::default()).pop().expect(text);
        assert!(notice.starts_with(expected), "{notice}");
    }
    let text = "sku,name,n\na,Hat,5\nb,Total Care,5\n";
    assert!(get_notices(text, CsvOptions::default()).is_empty());
}

#[test]
fn workbook_or_compressed_file_is_named() {
    for (bytes, expected) in [
        (&b"PK\x03\x04\x14\0\0\0\x08\0\xa1"[..], "a workbook"),
        (b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", "a workbook"),
        (b"\x1f\x8b\x08\0", "compressed with gzip"),
    ] {
        let json_lines = JsonLinesReader::new(decode_text(bytes, Encoding::for_label(b"latin1")));
        let json_error = read_rows(json_lines).unwrap_err().to_string();
        for error in [read_csv(bytes, CsvOptions::default()).unwrap_err(), json_error] {
            assert!(error.contains(expected), "{error}");
        }
    }
    assert!(read_keys("s\0k\0u\0\n\0a\0").unwrap_err().contains("--encoding utf-16le"));
    assert_eq!(read_keys("PK,sku\n1,a\n").as_deref(), Ok("a"));
}
