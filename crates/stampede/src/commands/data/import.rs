//! `stampede import`.

mod deferred_rows;
mod hold_batches;
mod key_expiry;
mod oversized_rows;
mod stored_expiry;
mod write_mode;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, anyhow, bail};
use clap::{Args, ValueEnum};
use indicatif::{HumanCount, ProgressBar};
use serde_json::json;
use stampede_client::{Client, Error, ErrorCode, Loader, PartitionId, Transaction};
use stampede_import::{
    ColumnType, CsvOptions, CsvReader, CsvSchema, DecimalSeparator, Encoding, ImportError,
    JsonLinesReader, KeyCounter, KeyCounts, Repetition, RowReader, decode_text,
};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{block_in_place, spawn_blocking};

use self::deferred_rows::DeferredRows;
use self::key_expiry::{ImportDeniedError, finish_key_expiry, start_key_expiry};
use self::oversized_rows::check_oversized_rows;
use self::stored_expiry::check_no_row_expires;
use self::write_mode::{WriteMode, check_no_field_is_removed};
use crate::cluster_arguments::ClusterArguments;
use crate::exit::{PartialWrite, UsageError};
use crate::json_error::JsonErrorForm;
use crate::output::{create_progress_bar, print_json, print_line};

/// Rows pass from the parsing thread to the loader in chunks of this size.
const CHUNK_BYTES: usize = 64 << 10;
const QUEUED_CHUNK_COUNT: usize = 64;
const KEY_FILE_ERROR: &str = "cannot keep the keys in a temporary file in TMPDIR";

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
    /// Set the file's fields, and keep the other fields of existing rows
    #[arg(long, conflicts_with = "replace")]
    merge: bool,
    /// Replace existing rows, which removes their other fields [default for JSON Lines]
    #[arg(long)]
    replace: bool,
    /// State that no row is the effect of a request to another cluster, so that no idempotency key expires
    #[arg(long)]
    keep_keys: bool,
    /// Run the checks and write nothing
    #[arg(long)]
    dry_run: bool,
    /// Print JSON, for a failure too
    #[arg(long)]
    json: bool,
    /// The table of every row
    #[arg(long, help_heading = "CSV")]
    table: Option<String>,
    /// The column that holds the partition key [default: key]
    #[arg(long, value_name = "NAME", help_heading = "CSV")]
    key_column: Option<String>,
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
    import_file(&arguments).await.inspect_err(|error| {
        if arguments.json {
            JsonErrorForm::WithoutStatus.print_error(error);
        }
    })
}

async fn import_file(arguments: &Arguments) -> anyhow::Result<()> {
    let client = if arguments.dry_run { None } else { Some(arguments.cluster.connect().await?) };
    let source = block_in_place(|| RowSource::open(arguments))?;
    let mode = arguments.get_write_mode(&source);
    let comparison_client = match &client {
        _ if mode != WriteMode::Checked => None,
        Some(client) => Some(client.clone()),
        None if arguments.cluster.cluster.is_empty() => {
            eprintln!("warning: pass --cluster to check whether the import would remove fields");
            None
        }
        None => Some(arguments.cluster.connect().await?),
    };
    let (comparison, mut deferred_rows) =
        (arguments.table.as_deref().zip(comparison_client), DeferredRows::default());
    let counts =
        check_rows(&source, comparison, &mut deferred_rows).await.context("no row was written")?;
    check_oversized_rows(arguments, &source, client.clone()).await.context("no row was written")?;
    if let Some(client) = client {
        let mut loader = Loader::new(client.clone()).await?;
        loader.allow_oversized_rows();
        let result =
            load_rows(source, mode, deferred_rows, !arguments.keep_keys, &client, &mut loader)
                .await;
        if result.as_ref().is_err_and(|error| error.is::<ImportDeniedError>()) {
            return result;
        }
        result.with_context(|| {
            PartialWrite(format!(
                "stopped after writing at least {} records",
                loader.get_committed_count()
            ))
        })?;
    }
    print_counts(arguments, mode, counts)
}

/// Parses every record. With a table and a client, fails if one lacks a field of its stored row, or that expires.
async fn check_rows(
    source: &RowSource,
    comparison: Option<(&str, Client)>,
    deferred_rows: &mut DeferredRows,
) -> anyhow::Result<KeyCounts> {
    let bar = create_progress_bar("checking", Some(source.length));
    let key_counter = Some(KeyCounter::default());
    let Some((table, client)) = comparison else {
        return block_in_place(|| {
            source.read_rows(&bar, key_counter, |put| {
                put.iterate().for_each(|put| deferred_rows.register_put(&put));
                true
            })
        });
    };
    let mut loader = Loader::new_dry_run(client.clone(), check_no_field_is_removed).await?;
    let (partition_count, mut partitions) = (client.get_partition_count().await?, BTreeSet::new());
    let (mut chunk, mut comparison) = (Transaction::new(), Ok(()));
    let counts = block_in_place(|| {
        source.read_rows(&bar, key_counter, |put| {
            partitions
                .extend(put.iterate().map(|put| PartitionId::from_key(put.key, partition_count)));
            chunk.append(put);
            if chunk.as_bytes().len() >= CHUNK_BYTES {
                comparison = Handle::current().block_on(loader.add(&chunk));
                chunk.clear();
            }
            comparison.is_ok()
        })
    })?;
    comparison?;
    loader.add(&chunk).await?;
    loader.finish().await?;
    check_no_row_expires(&client, source, table, &Vec::from_iter(partitions)).await?;
    Ok(counts)
}

fn print_counts(arguments: &Arguments, mode: WriteMode, counts: KeyCounts) -> anyhow::Result<()> {
    let KeyCounts { row_count, replaced_count, first_repetition } = counts;
    if let Some(Repetition { line, replaced_line }) = first_repetition {
        let replaced_part =
            if mode == WriteMode::Replace { "it" } else { "the fields that both have" };
        eprintln!(
            "warning: line {line} has the key of line {replaced_line} and replaces {replaced_part}; later \
             records replace {} of {} in all. Rows that share a key need distinct sort keys",
            HumanCount(replaced_count),
            HumanCount(row_count + replaced_count),
        );
    }
    let dry_run = arguments.dry_run;
    if arguments.json {
        return print_json(
            &json!({"row_count": row_count, "replaced_count": replaced_count, "dry_run": dry_run}),
        );
    }
    let verb = if dry_run { "checked" } else { "imported" };
    print_line(format!("{verb} {} rows", HumanCount(row_count)))
}

/// Writes the records of `source`, whose check has filled `deferred_rows`.
async fn load_rows(
    source: RowSource,
    mode: WriteMode,
    mut deferred_rows: DeferredRows,
    expires_keys: bool,
    client: &Client,
    loader: &mut Loader,
) -> anyhow::Result<()> {
    let (sender, mut chunks) = mpsc::channel(QUEUED_CHUNK_COUNT);
    let bar = create_progress_bar("importing", Some(source.length));
    let parser_bar = bar.clone();
    let parser = spawn_blocking(move || {
        let mut chunk = Transaction::new();
        let result = source.read_rows(&parser_bar, None, |put| {
            put.iterate().for_each(|put| deferred_rows.route_put(mode, &put, &mut chunk));
            chunk.as_bytes().len() < CHUNK_BYTES
                || sender.blocking_send(std::mem::take(&mut chunk)).is_ok()
        });
        _ = sender.blocking_send(chunk);
        (result.map(drop), deferred_rows)
    });
    let mut has_started = false;
    while let Some(chunk) = chunks.recv().await {
        if expires_keys && !has_started && chunk.get_operation_count() > 0 {
            start_key_expiry(client).await?;
            has_started = true;
        }
        loader.add(&mode.create_writes(&chunk)).await?;
        bar.set_message(format!("{} records", HumanCount(loader.get_committed_count())));
    }
    let (result, deferred_rows) = parser.await?;
    loader.finish().await?;
    if result.is_ok() && !deferred_rows.is_empty() {
        if expires_keys && !has_started {
            start_key_expiry(client).await?;
            has_started = true;
        }
        deferred_rows.write_rows(mode, client, loader).await?;
    }
    if has_started {
        finish_key_expiry(client).await?;
    }
    result
}

impl Arguments {
    fn get_write_mode(&self, source: &RowSource) -> WriteMode {
        if self.merge {
            WriteMode::Merge
        } else if self.replace || source.schema.is_none() {
            WriteMode::Replace
        } else {
            WriteMode::Checked
        }
    }

    /// Returns whether a flag for CSV other than `--table` is given.
    fn has_csv_flags(&self) -> bool {
        self.key_column.is_some()
            || self.sort_key_column.is_some()
            || !self.column_types.is_empty()
            || self.delimiter.is_some()
            || self.decimal_separator.is_some()
    }

    /// Returns `None` for JSON Lines.
    fn get_csv_options(&self) -> anyhow::Result<Option<CsvOptions>> {
        let extension = self.file.extension().unwrap_or_default().to_ascii_lowercase();
        let is_csv_implied = self.table.is_some() || extension == "csv" || extension == "tsv";
        let implied_format = if is_csv_implied { Format::Csv } else { Format::Jsonl };
        match (self.format.unwrap_or(implied_format), &self.table) {
            (Format::Jsonl, None) if self.has_csv_flags() => bail!(UsageError(
                "--key-column, --sort-key-column, --type, --delimiter and --decimal-separator apply \
                 to CSV, but the input is read as JSON Lines; remove them, or pass --table if it is CSV"
            )),
            (Format::Jsonl, None) => Ok(None),
            (Format::Jsonl, Some(_)) => {
                bail!(UsageError("--table applies to CSV; in JSON Lines each line has a table"))
            }
            (Format::Csv, None) => {
                bail!(UsageError("CSV requires --table, and --key-column unless that is `key`"))
            }
            (Format::Csv, Some(table)) => Ok(Some(CsvOptions {
                table: table.clone(),
                key_column: self.key_column.as_deref().unwrap_or("key").to_owned(),
                sort_key_column: self.sort_key_column.clone(),
                delimiter: self.delimiter,
                decimal_separator: self.decimal_separator,
                column_types: self.column_types.clone(),
            })),
        }
    }
}

/// The input, and how to parse it.
struct RowSource {
    path: PathBuf,
    /// The file, or a copy of input that can be read only once.
    file: File,
    length: u64,
    encoding: Option<&'static Encoding>,
    /// `None` for JSON Lines.
    schema: Option<CsvSchema>,
    /// A merge is an `update`, which cannot write such a row.
    allows_oversized_rows: bool,
    /// The first line with a row above the limit, once all rows have been checked.
    first_oversized_line: OnceLock<u64>,
}

impl RowSource {
    /// Reads a pipe to its end. Infers and prints the types of a CSV file.
    fn open(arguments: &Arguments) -> anyhow::Result<Self> {
        let (path, csv_options) = (arguments.file.clone(), arguments.get_csv_options()?);
        let file = if path == *"-" {
            io::stdin().as_fd().try_clone_to_owned().map(File::from)
        } else {
            File::open(&path)
        };
        let mut file = file.with_context(|| format!("cannot open {}", path.display()))?;
        if !file.metadata().is_ok_and(|metadata| metadata.is_file()) || file.stream_position()? > 0
        {
            let context = || {
                format!("no row was written: cannot copy {} to a file in TMPDIR", path.display())
            };
            let mut input = create_progress_bar("receiving", None).wrap_read(file);
            file = tempfile::tempfile().with_context(context)?;
            io::copy(&mut input, &mut file).with_context(context)?;
        }
        let mut source = Self {
            path,
            length: file.metadata()?.len(),
            file,
            encoding: arguments.encoding,
            schema: None,
            allows_oversized_rows: !arguments.merge,
            first_oversized_line: OnceLock::new(),
        };
        if let Some(options) = csv_options {
            source.infer_schema(options).context("no row was written")?;
        }
        Ok(source)
    }

    fn infer_schema(&mut self, options: CsvOptions) -> anyhow::Result<()> {
        let input = self.open_text(&create_progress_bar("inferring types", Some(self.length)))?;
        let schema =
            CsvSchema::infer_from(input, options).map_err(|error| self.convert_error(error))?;
        let fields = schema.iterate_field_types().map(|(name, kind)| format!("{name:?} {kind}"));
        eprintln!("fields: {}", Vec::from_iter(fields).join(", "));
        for notice in schema.get_notices() {
            eprintln!("warning: {notice}");
        }
        self.schema = Some(schema);
        Ok(())
    }

    fn open_text(&self, bar: &ProgressBar) -> anyhow::Result<impl Read + use<>> {
        let mut input = self.file.try_clone()?;
        input.rewind()?;
        Ok(decode_text(bar.wrap_read(input), self.encoding))
    }

    /// Passes each row to `consume` as a `put` while it returns
    /// `true`. Returns the counts of `key_counter`, which are zero without one.
    fn read_rows(
        &self,
        bar: &ProgressBar,
        mut key_counter: Option<KeyCounter>,
        mut consume: impl FnMut(&Transaction) -> bool,
    ) -> anyhow::Result<KeyCounts> {
        let convert_error = |error| self.convert_error(error);
        let input = self.open_text(bar)?;
        let mut reader: Box<dyn RowReader> = match &self.schema {
            Some(schema) => Box::new(CsvReader::new(input, schema).map_err(convert_error)?),
            None => Box::new(
                JsonLinesReader::new(input).with_oversized_rows(self.allows_oversized_rows),
            ),
        };
        let mut put = Transaction::new();
        while let Some(line) = reader.read_row(&mut put).map_err(convert_error)? {
            if put.allows_oversized_rows() {
                self.first_oversized_line.get_or_init(|| line);
            }
            if !consume(&put) {
                break;
            }
            if let Some((counter, operation)) = key_counter.as_mut().zip(put.iterate().next()) {
                counter.add_row(&operation, line).context(KEY_FILE_ERROR)?;
            }
        }
        key_counter.unwrap_or_default().count_keys().context(KEY_FILE_ERROR)
    }

    fn convert_error(&self, error: ImportError) -> anyhow::Error {
        let path = self.path.display();
        match error {
            ImportError::Io(cause) if cause.kind() == io::ErrorKind::InvalidData => {
                Error::new(ErrorCode::InvalidRequest, format!("{path}: {cause}")).into()
            }
            ImportError::Io(cause) => anyhow!("cannot read {path}: {cause}"),
            invalid => Error::new(ErrorCode::InvalidRequest, format!("{path}, {invalid}")).into(),
        }
    }
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    // To the library these labels mean windows-1252, in which every byte is valid.
    let is_ascii = ["ascii", "us-ascii", "ansi_x3.4-1968"].contains(&&*label.trim().to_lowercase());
    let label = if is_ascii { "utf-8" } else { label };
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
