//! `stampede import`.

use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, anyhow, bail};
use clap::{Args, ValueEnum};
use indicatif::{HumanCount, ProgressBar};
use serde_json::json;
use stampede_client::{Error, ErrorCode, Loader, Transaction};
use stampede_import::{
    ColumnType, CsvOptions, CsvReader, DecimalSeparator, Encoding, ImportError, JsonLinesReader,
    RowReader, decode_text,
};
use tokio::sync::mpsc;
use tokio::task::{block_in_place, spawn_blocking};

use super::open_input;
use crate::cluster_arguments::ClusterArguments;
use crate::exit::UsageError;
use crate::output::{create_progress_bar, print_json, print_line};

/// Rows pass from the parsing thread to the loader in chunks of this size.
const CHUNK_BYTES: usize = 64 << 10;
const QUEUED_CHUNK_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Format {
    Jsonl,
    Csv,
}

/// The arguments of `import`.
#[derive(Args, Clone)]
pub struct Arguments {
    /// The file, or - for standard input
    file: PathBuf,
    /// [default: csv with --table or for a .csv or .tsv file, else jsonl]
    #[arg(long)]
    format: Option<Format>,
    /// The encoding of a file without a byte order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// Check the file and write nothing
    #[arg(long)]
    dry_run: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// The table of every row
    #[arg(long, help_heading = "CSV")]
    table: Option<String>,
    /// The column that holds the partition key
    #[arg(long, value_name = "NAME", default_value = "key", help_heading = "CSV")]
    key_column: String,
    /// The column that holds the sort key
    #[arg(long, value_name = "NAME", help_heading = "CSV")]
    sort_key_column: Option<String>,
    /// Give a column a type instead of inferring it: string, integer, float, boolean or json
    #[arg(long = "type", value_name = "NAME=TYPE", value_parser = parse_column_type, help_heading = "CSV")]
    column_types: Vec<(String, ColumnType)>,
    /// One character, or tab [default: that of the header]
    #[arg(long, value_parser = parse_delimiter, help_heading = "CSV")]
    delimiter: Option<u8>,
    /// point (1,234.5) or comma (1.234,5) [default: a point, and no digit groups]
    #[arg(long, value_name = "SEPARATOR", help_heading = "CSV")]
    decimal_separator: Option<DecimalSeparator>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Checks and imports the file.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let metadata = arguments.file.metadata().ok().filter(|metadata| metadata.is_file());
    let file_length = metadata.map(|metadata| metadata.len());
    let client = if arguments.dry_run { None } else { Some(arguments.cluster.connect().await?) };
    let mut row_count = 0;
    if file_length.is_some() || arguments.dry_run {
        let bar = create_progress_bar("checking", file_length);
        let checked = block_in_place(|| arguments.read_rows(&bar, true, |_| true));
        bar.finish_and_clear();
        row_count = checked.context("no row was written")?;
    }
    if let Some(client) = client {
        let bar = create_progress_bar("importing", file_length);
        let mut loader = Loader::new(client).await?;
        let loaded = load_rows(arguments.clone(), file_length.is_none(), &mut loader, &bar).await;
        bar.finish_and_clear();
        row_count = loader.get_committed_count();
        loaded.with_context(|| format!("stopped after writing at least {row_count} rows"))?;
    }
    if arguments.json {
        return print_json(&json!({"row_count": row_count, "dry_run": arguments.dry_run}));
    }
    let verb = if arguments.dry_run { "checked" } else { "imported" };
    print_line(format!("{verb} {} rows", HumanCount(row_count)))
}

/// If a line is invalid, every row before it is written.
async fn load_rows(
    arguments: Arguments,
    is_first_pass: bool,
    loader: &mut Loader,
    bar: &ProgressBar,
) -> anyhow::Result<()> {
    let (sender, mut chunks) = mpsc::channel(QUEUED_CHUNK_COUNT);
    let parser_bar = bar.clone();
    let parser = spawn_blocking(move || {
        let mut chunk = Transaction::new();
        let result = arguments.read_rows(&parser_bar, is_first_pass, |put| {
            put.iterate().for_each(|operation| chunk.push(&operation));
            chunk.as_bytes().len() < CHUNK_BYTES
                || sender.blocking_send(std::mem::take(&mut chunk)).is_ok()
        });
        _ = sender.blocking_send(chunk);
        result
    });
    while let Some(chunk) = chunks.recv().await {
        loader.add(&chunk).await?;
        bar.set_message(format!("{} rows", HumanCount(loader.get_committed_count())));
    }
    loader.finish().await?;
    parser.await?.map(drop)
}

impl Arguments {
    /// Passes each row to `consume` as a `put`, while it returns `true`. Returns the row count.
    fn read_rows(
        &self,
        bar: &ProgressBar,
        is_first_pass: bool,
        mut consume: impl FnMut(&Transaction) -> bool,
    ) -> anyhow::Result<u64> {
        let input = decode_text(bar.wrap_read(open_input(&self.file)?), self.encoding);
        let mut reader = self.create_reader(input, Some(bar).filter(|_| is_first_pass))?;
        let (mut put, mut row_count) = (Transaction::new(), 0);
        while reader.read_row(&mut put).map_err(|error| self.convert_error(error))? && consume(&put)
        {
            row_count += 1;
        }
        Ok(row_count)
    }

    /// Prints the types of CSV columns above `type_output`, if it is given.
    fn create_reader<'a>(
        &self,
        input: impl Read + 'a,
        type_output: Option<&ProgressBar>,
    ) -> anyhow::Result<Box<dyn RowReader + 'a>> {
        let extension = self.file.extension().unwrap_or_default().to_ascii_lowercase();
        let is_csv_implied = self.table.is_some() || extension == "csv" || extension == "tsv";
        let is_csv = self.format.map_or(is_csv_implied, |format| format == Format::Csv);
        let table = match (is_csv, &self.table) {
            (false, None) => return Ok(Box::new(JsonLinesReader::new(input))),
            (false, Some(_)) => {
                bail!(UsageError("--table applies to CSV; in JSON Lines each line has a table"))
            }
            (true, None) => {
                bail!(UsageError("CSV requires --table, and --key-column unless that is `key`"))
            }
            (true, Some(table)) => table.clone(),
        };
        let options = CsvOptions {
            table,
            key_column: self.key_column.clone(),
            sort_key_column: self.sort_key_column.clone(),
            delimiter: self.delimiter,
            decimal_separator: self.decimal_separator,
            column_types: self.column_types.clone(),
        };
        let reader = CsvReader::new(input, &options).map_err(|error| self.convert_error(error))?;
        if let Some(bar) = type_output {
            let fields =
                reader.iterate_field_types().map(|(name, kind)| format!("{name:?} {kind}"));
            bar.suspend(|| eprintln!("fields: {}", Vec::from_iter(fields).join(", ")));
        }
        Ok(Box::new(reader))
    }

    fn convert_error(&self, error: ImportError) -> anyhow::Error {
        let path = self.file.display();
        match error {
            ImportError::Io(cause) => anyhow!("cannot read {path}: {cause}"),
            invalid => Error::new(ErrorCode::InvalidRequest, format!("{path}, {invalid}")).into(),
        }
    }
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes()).ok_or("unknown encoding")
}

fn parse_column_type(text: &str) -> Result<(String, ColumnType), String> {
    let (name, column_type) = text.rsplit_once('=').ok_or("expected NAME=TYPE")?;
    Ok((name.to_owned(), column_type.parse()?))
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [delimiter] if !b"\"\r\n".contains(delimiter) => Ok(*delimiter),
        _ => Err("expected one ASCII character other than a quote or a line break, or `tab`"),
    }
}
