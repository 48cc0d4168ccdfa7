//! Any file yields rows or an error that names a line.

#![no_main]

use stampede_import::{
    CsvOptions, CsvReader, CsvSchema, DecimalSeparator, ImportError, JsonLinesReader, RowReader,
    decode_text,
};
use stampede_protocol::Transaction;

fn read_rows(mut reader: impl RowReader) -> Result<(), ImportError> {
    while reader.read_row(&mut Transaction::new())?.is_some() {}
    Ok(())
}

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let separators = [None, Some(DecimalSeparator::Point), Some(DecimalSeparator::Comma)];
    let options = CsvOptions {
        table: "table".into(),
        key_column: "key".into(),
        decimal_separator: separators[file.len() % separators.len()],
        ..CsvOptions::default()
    };
    for result in [
        read_rows(JsonLinesReader::new(decode_text(file, None))),
        CsvSchema::infer_from(decode_text(file, None), options)
            .and_then(|schema| read_rows(CsvReader::new(decode_text(file, None), &schema)?)),
    ] {
        match result {
            Ok(()) => {}
            Err(ImportError::Invalid { line, .. }) => {
                assert!((1..=file.len() as u64 + 1).contains(&line), "line {line}");
            }
            Err(error) => panic!("{error}"),
        }
    }
});
