//! Checks before the first write that the cluster will store the rows above the limit, which release 0.2.0 could export.

use anyhow::Context;
use stampede_backup::standby::ClusterRoles;
use stampede_client::{Client, Error, ErrorCode};
use stampede_protocol::cluster_version::ClusterVersion;

use super::{Arguments, RowSource};

/// Fails if `source` has such a row, and a primary would refuse it. A dry run has no `client`.
pub async fn check_oversized_rows(
    arguments: &Arguments,
    source: &RowSource,
    client: Option<Client>,
) -> anyhow::Result<()> {
    let Some(line) = source.first_oversized_line.get() else { return Ok(()) };
    let requirement = format!(
        "{}, line {line}: importing a row above 1 MiB needs the capability admin and cluster version 2",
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
    check_primaries(&client).await.context(requirement)
}

/// The inspection needs `admin` as the write does, and reports the version that each primary has activated.
async fn check_primaries(client: &Client) -> anyhow::Result<()> {
    let roles = ClusterRoles::fetch_roles(client).await?;
    if roles.0.iter().any(|report| report.cluster_version < ClusterVersion::SECOND) {
        let message = "upgrade all servers, and run `stampede upgrade finalize`";
        return Err(Error::new(ErrorCode::InvalidRequest, message).into());
    }
    Ok(())
}
