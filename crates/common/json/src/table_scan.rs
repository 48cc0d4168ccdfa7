//! The request and the response of a table scan.

use serde::{Deserialize, Serialize};
use stampede_client::{Segment, TablePage, TableQuery, TableRow};
use stampede_protocol::Transaction;
use stampede_protocol::error::Error;
use stampede_protocol::limits::MAX_CONDITION_COUNT;
use utoipa::ToSchema;

use crate::collections::BoundedList;
use crate::{
    JsonBytes, JsonCondition, JsonExpiryUpdate, JsonRow, OnExpireView, RowLine, RowView,
    decode_cursor, encode_cursor,
};

/// Asks for the next rows of a table.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `table`")]
pub struct TableScanRequest<'a> {
    /// The table.
    table: String,
    /// Only the rows for which all of these hold are returned.
    #[serde(borrow, rename = "if")]
    #[schema(value_type = Option<Vec<JsonCondition>>)]
    conditions: Option<BoundedList<JsonCondition<'a>, MAX_CONDITION_COUNT>>,
    /// The `cursor` of the previous response for this segment.
    cursor: Option<String>,
    /// Which of the `segment_count` shares of the table to read, from 0.
    #[serde(default)]
    segment: u16,
    /// The number of shares, which can be read in parallel. The default is 1.
    #[schema(minimum = 1)]
    segment_count: Option<u16>,
}

impl TableScanRequest<'_> {
    /// Returns the selection of rows.
    pub fn build_query(&self) -> Result<TableQuery, Error> {
        build_table_query(&self.table, self.conditions.as_ref().map_or(&[], |list| &list.0))
    }

    /// Returns the share of the table.
    pub fn build_segment(&self) -> Result<Segment, Error> {
        Segment::new(self.segment, self.segment_count.unwrap_or(1))
    }

    /// Returns the cursor, if there is one.
    pub fn decode_cursor(&self) -> Result<Option<Vec<u8>>, Error> {
        self.cursor.as_deref().map(decode_cursor).transpose()
    }
}

/// Selects the rows of `table` for which all `conditions` hold.
pub fn build_table_query(table: &str, conditions: &[JsonCondition]) -> Result<TableQuery, Error> {
    let mut check = Transaction::new();
    let mut builder = check.check((table, ""));
    conditions.iter().try_for_each(|condition| condition.append_to(&mut builder))?;
    TableQuery::from_check(check)
}

/// The next rows of a table.
#[derive(Debug, Serialize, ToSchema)]
pub struct TableScanResponse<'a> {
    /// The rows, which may be none although more follow.
    rows: Vec<JsonTableRow<'a>>,
    /// Continues the scan. Absent at its end.
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
}

/// One row of a table scan.
#[derive(Debug, Serialize, ToSchema)]
struct JsonTableRow<'a> {
    key: JsonBytes<'a>,
    sort_key: JsonBytes<'a>,
    #[schema(value_type = JsonRow)]
    row: RowView<'a>,
    version: u64,
    /// The remaining lifetime of a row that expires.
    #[serde(skip_serializing_if = "Option::is_none")]
    ttl_ms: Option<u64>,
    /// The updates that the expiry applies.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<JsonExpiryUpdate>>)]
    on_expire: Option<OnExpireView<'a>>,
}

impl<'a> From<&'a TablePage> for TableScanResponse<'a> {
    fn from(page: &'a TablePage) -> Self {
        let convert_row = |row: &'a TableRow| JsonTableRow {
            key: row.key[..].into(),
            sort_key: row.sort_key[..].into(),
            row: RowView(row.row.to_ref()),
            version: row.version,
            ttl_ms: row.ttl_ms,
            on_expire: OnExpireView::new(&row.key, row.on_expire.as_bytes()),
        };
        let rows = page.rows.iter().map(convert_row).collect();
        Self { rows, cursor: page.cursor.as_deref().map(encode_cursor) }
    }
}

/// Appends one [`RowLine`] for each of `rows`, which belong to `table`.
pub fn write_row_lines(output: &mut Vec<u8>, table: &str, rows: &[TableRow]) {
    for row in rows {
        let line = RowLine {
            table: table.into(),
            key: row.key[..].into(),
            sort_key: row.sort_key[..].into(),
            row: RowView(row.row.to_ref()),
            ttl_ms: row.ttl_ms,
            on_expire: OnExpireView::new(&row.key, row.on_expire.as_bytes())
                .and_then(|view| view.omit_own_row(table.as_bytes(), &row.sort_key)),
            version: Some(row.version),
        };
        serde_json::to_writer(&mut *output, &line).expect("every row has a JSON form");
        output.push(b'\n');
    }
}
