//! The pages of a change feed.

use pyo3::prelude::*;
use stampede_client::{Change, ChangeKind, FeedPage};

use crate::outcome::call_constructor;
use crate::value::export_row;

pub fn export_feed_page(py: Python<'_>, page: FeedPage) -> PyResult<Bound<'_, PyAny>> {
    let changes = page.changes.iter().map(|change| export_change(py, change));
    call_constructor(
        py,
        "FeedPage",
        (
            changes.collect::<PyResult<Vec<_>>>()?,
            page.lost_count,
            page.cursor,
            page.resolved_time_us,
        ),
    )
}

fn export_change<'py>(py: Python<'py>, change: &Change) -> PyResult<Bound<'py, PyAny>> {
    let Change { kind, table, key, sort_key, row, version, transaction_id, partition, position } =
        change;
    let kind = match kind {
        ChangeKind::Write => "write",
        ChangeKind::Delete => "delete",
        ChangeKind::Expire => "expire",
    };
    let row = row.as_ref().map(|row| export_row(py, row.to_ref())).transpose()?;
    let (id, position) = (transaction_id.map(|id| id.to_string()), position.to_number());
    call_constructor(
        py,
        "Change",
        (
            kind,
            table,
            key,
            sort_key,
            row,
            version,
            id,
            partition.0,
            position,
            change.get_commit_time_us(),
        ),
    )
}
