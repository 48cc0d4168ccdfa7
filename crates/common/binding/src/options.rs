//! The options of a client, and their defaults in the environment.

use std::path::PathBuf;
use std::time::Duration;

use serde::Deserialize;
use stampede_client::{ClientOptions, Error};

use crate::create_invalid_error;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct JsonOptions {
    cluster: Option<String>,
    token: Option<String>,
    token_file: Option<String>,
    ca_file: Option<String>,
    timeout_ms: Option<u32>,
    key_retention_ms: Option<u64>,
}

impl JsonOptions {
    pub fn into_client_options(self) -> Result<ClientOptions, Error> {
        let cluster =
            (self.cluster.or_else(|| read_variable("STAMPEDE_CLUSTER"))).ok_or_else(|| {
                create_invalid_error("no server address: pass cluster or set STAMPEDE_CLUSTER")
            })?;
        let mut options =
            ClientOptions::new(cluster.split(',').map(str::trim).filter(|entry| !entry.is_empty()));
        let (token, token_file) = match (self.token, self.token_file) {
            (Some(_), Some(_)) => {
                return Err(create_invalid_error("pass either a token or a token file"));
            }
            (None, None) => (read_variable("STAMPEDE_TOKEN"), read_variable("STAMPEDE_TOKEN_FILE")),
            arguments => arguments,
        };
        token.unwrap_or_default().trim().clone_into(&mut options.token);
        if let Some(path) = token_file {
            options.load_token_file(resolve_path(&path)?)?;
        }
        if let Some(path) = self.ca_file.or_else(|| read_variable("STAMPEDE_CA_FILE")) {
            options.load_ca_file(resolve_path(&path)?)?;
        }
        let settings = &mut options.settings;
        if let Some(timeout_ms) = self.timeout_ms {
            settings.set_timeout(Duration::from_millis(timeout_ms.into()));
        }
        settings.key_retention =
            self.key_retention_ms.map_or(settings.key_retention, Duration::from_millis);
        Ok(options)
    }
}

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

/// Returns a path that stays valid after a change of directory.
fn resolve_path(path: &str) -> Result<PathBuf, Error> {
    std::path::absolute(path)
        .map_err(|error| create_invalid_error(format!("cannot use file {path:?}: {error}")))
}
