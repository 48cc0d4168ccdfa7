//! Checks before the first write that the cluster will store the rows above the limit, which release 0.2.0 could export.

use anyhow::Context;
use stampede_backup::standby::ClusterRoles;
use stampede_client::Client;

use super::{Arguments, RowSource};

/// Fails if `source` has such a row, and a primary would refuse it. A dry run has no `client`.
pub async fn check_oversized_rows(
    arguments: &Arguments,
    source: &RowSource,
    client: Option<Client>,
) -> anyhow::Result<()> {
    let Some(line) = source.first_oversized_line.get() else { return Ok(()) };
    let requirement = format!(
        "{}, line {line}: importing a row above 1 MiB needs the capability admin",
        source.path.display()
    );
    let client = match client {
        Some(client) => client,
        None if arguments.cluster.cluster.is_empty() => {
            eprintln!("warning: {requirement}; pass --cluster to check that");
            return Ok(());
        }
        None => arguments.cluster.connect().await?,
    };
    // The inspection needs `admin` as the write does.
    ClusterRoles::fetch_roles(&client).await.map(drop).context(requirement)
}
