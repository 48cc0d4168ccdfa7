//! The flags with which a command reaches the source of the cluster in `--cluster`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use stampede_backup::standby::{
    SourceState, StandbyError, fetch_source_addresses, fetch_source_name,
};
use stampede_client::{Client, ClientOptions, ClusterName};
use tokio::time::timeout;

use crate::cluster_arguments::{ClusterArguments, parse_entry};

/// How long a command waits for a cluster with the name of the source.
const NAME_TIMEOUT: Duration = Duration::from_secs(2);

/// The credentials of a source.
#[derive(Args)]
pub struct SourceCredentials {
    /// The certificate authority of the source, if it is not that of --cluster
    #[arg(long, value_name = "PATH", help_heading = "Source")]
    source_ca_file: Option<PathBuf>,
    /// The admin token of the source, if it is not that of --cluster
    #[arg(long, value_name = "PATH", help_heading = "Source")]
    source_token_file: Option<PathBuf>,
}

impl SourceCredentials {
    /// Returns the arguments of the source at `addresses`. Absent credentials are those of `cluster`.
    pub fn to_cluster_arguments(
        &self,
        addresses: Vec<String>,
        cluster: &ClusterArguments,
    ) -> ClusterArguments {
        let ClusterArguments { ca_file, token_file, .. } = cluster.clone();
        ClusterArguments {
            cluster: addresses,
            ca_file: self.source_ca_file.clone().or(ca_file),
            token_file: self.source_token_file.clone().or(token_file),
        }
    }
}

/// The flags of a command that is safe only if the source is stopped or fenced.
#[derive(Args)]
pub struct SourceCheckArguments {
    /// Where to check that the source is stopped or fenced [default: the --source of the following process]
    #[arg(
        long,
        value_name = "NAME@HOST:PORT,...",
        value_delimiter = ',',
        value_parser = parse_entry,
        help_heading = "Source"
    )]
    source: Vec<String>,
    #[command(flatten)]
    credentials: SourceCredentials,
    /// Do not check the source. If it runs without a fence, both clusters accept writes
    #[arg(long, conflicts_with = "source", help_heading = "Source")]
    force: bool,
}

impl SourceCheckArguments {
    /// Calls `check` with `client`, which belongs to `cluster`, and with a client of its source.
    pub async fn run_check(
        &self,
        client: &Client,
        cluster: &ClusterArguments,
        check: impl AsyncFnOnce(&Client, Option<&Client>) -> Result<SourceState, StandbyError>,
    ) -> anyhow::Result<()> {
        if self.force {
            return Ok(());
        }
        let addresses = match self.source.is_empty() {
            true => Vec::from_iter(fetch_source_addresses(client).await?),
            false => self.source.clone(),
        };
        let arguments = self.credentials.to_cluster_arguments(addresses, cluster);
        let source_name = fetch_source_name(client).await?;
        let source = match arguments.cluster.is_empty() {
            true => None,
            false => Some(self.create_source_client(&arguments, source_name).await),
        };
        let source = source.transpose().context("cannot use the addresses of the source")?;
        let note = match check(client, source.as_ref()).await? {
            SourceState::Irrelevant | SourceState::Claimed => return Ok(()),
            SourceState::Unknown if source.is_none() => {
                "the source was not checked, because --source is absent and no addresses are stored"
                    .to_owned()
            }
            SourceState::Unknown => format!(
                "the source, or a part of it, does not answer at {}; it must not serve clients again",
                arguments.cluster.join(",")
            ),
        };
        _ = writeln!(io::stderr(), "note: {note}");
        Ok(())
    }

    /// Prefers the cluster with `source_name`, because a client without a name ignores one at a minority of its
    /// addresses. If that does not answer, `--source` may mean a successor of the source with another name.
    async fn create_source_client(
        &self,
        arguments: &ClusterArguments,
        source_name: Option<ClusterName>,
    ) -> anyhow::Result<Client> {
        let options = arguments.to_client_options()?;
        if options.cluster_name.is_some() {
            return Ok(Client::new(options)?);
        }
        let client = Client::new(ClientOptions { cluster_name: source_name, ..options.clone() })?;
        let is_named = self.source.is_empty()
            || matches!(timeout(NAME_TIMEOUT, client.get_cluster_id()).await, Ok(Ok(_)));
        Ok(if is_named { client } else { Client::new(options)? })
    }
}
