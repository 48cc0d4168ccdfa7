//! The flags with which every client subcommand finds a cluster and authenticates.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use stampede_client::{Client, ClientOptions, ConnectionString};

use crate::exit::UsageError;

/// The environment variable that holds the access token. No flag does, since flags are public.
const TOKEN_VARIABLE: &str = "STAMPEDE_TOKEN";

/// The address of a cluster and the credentials for it.
#[derive(Args, Clone, Debug)]
pub struct ClusterArguments {
    /// The name of the cluster and the addresses of one or more servers; without NAME@, any cluster there
    /// is accepted
    #[arg(
        long,
        env = "STAMPEDE_CLUSTER",
        value_name = "NAME@HOST:PORT,...",
        value_delimiter = ',',
        value_parser = parse_entry,
        help_heading = "Cluster"
    )]
    pub cluster: Vec<String>,
    /// Use TLS and trust the certificate authority in this PEM file
    #[arg(long, env = "STAMPEDE_CA_FILE", value_name = "PATH", help_heading = "Cluster")]
    pub ca_file: Option<PathBuf>,
    /// Read the access token from this file instead of STAMPEDE_TOKEN
    #[arg(long, env = "STAMPEDE_TOKEN_FILE", value_name = "PATH", help_heading = "Cluster")]
    pub token_file: Option<PathBuf>,
}

impl ClusterArguments {
    /// Reads the credentials. Fails if no address is given.
    pub fn to_client_options(&self) -> anyhow::Result<ClientOptions> {
        ensure!(
            !self.cluster.is_empty(),
            UsageError("pass --cluster NAME@HOST:PORT or set STAMPEDE_CLUSTER")
        );
        let mut options = ClientOptions::new(&self.cluster);
        options.token = std::env::var(TOKEN_VARIABLE).unwrap_or_default();
        if let Some(path) = &self.token_file {
            options.load_token_file(path).context("invalid --token-file")?;
        }
        if let Some(path) = &self.ca_file {
            options.load_ca_file(path).context("invalid --ca-file")?;
        }
        Ok(options)
    }

    /// Creates a client that connects with its first request.
    pub fn create_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.to_client_options()?)?)
    }

    /// Creates a client and waits until it has reached the cluster.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        Ok(Client::connect(self.to_client_options()?).await?)
    }

    /// Returns the first token of `token_file`, or else the one in the environment.
    pub fn read_token(&self) -> anyhow::Result<Option<String>> {
        let Some(path) = &self.token_file else { return Ok(std::env::var(TOKEN_VARIABLE).ok()) };
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read --token-file {}", path.display()))?;
        let token = text.split_whitespace().next();
        Ok(Some(token.with_context(|| format!("--token-file {} is empty", path.display()))?.into()))
    }
}

/// Validates one entry of a connection string.
pub fn parse_entry(text: &str) -> Result<String, String> {
    let entry = ConnectionString::from_entries(&[text]).map_err(|error| error.message)?;
    Ok(entry.to_string())
}
