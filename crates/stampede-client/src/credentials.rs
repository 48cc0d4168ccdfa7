//! The files that hold a client's credentials.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use stampede_credentials::create_client_tls_config;
use stampede_protocol::error::{Error, ErrorCode};

use crate::options::ClientOptions;

impl ClientOptions {
    /// Uses the first token in `path`, and follows a rotation of that file.
    pub fn load_token_file(&mut self, path: impl Into<PathBuf>) -> Result<(), Error> {
        self.credential_files.token_file = Some(path.into());
        self.reload_credentials().map(drop)
    }

    /// Enables TLS with the authorities in the PEM file `path`, and follows a rotation of that file.
    pub fn load_ca_file(&mut self, path: impl Into<PathBuf>) -> Result<(), Error> {
        self.credential_files.ca_file = Some(path.into());
        self.reload_credentials().map(drop)
    }

    /// Reads the credential files. Returns whether the credentials have changed.
    pub fn reload_credentials(&mut self) -> Result<bool, Error> {
        let (files, mut has_changed) = (&mut self.credential_files, false);
        if let Some(path) = &files.token_file {
            let create_error = |cause: &dyn Display| create_file_error("token", path, cause);
            let text = std::fs::read_to_string(path).map_err(|error| create_error(&error))?;
            let token =
                text.split_whitespace().next().ok_or_else(|| create_error(&"it is empty"))?;
            has_changed |= std::mem::replace(&mut self.token, token.to_owned()) != token;
        }
        if let Some(path) = &files.ca_file {
            let create_error = |cause: &dyn Display| create_file_error("CA", path, cause);
            let ca_pem = std::fs::read(path).map_err(|error| create_error(&error))?;
            self.tls =
                Some(create_client_tls_config(&ca_pem).map_err(|error| create_error(&error))?);
            has_changed |= files.ca_pem != ca_pem;
            files.ca_pem = ca_pem;
        }
        Ok(has_changed)
    }
}

fn create_file_error(kind: &str, path: &Path, cause: &dyn Display) -> Error {
    Error::new(
        ErrorCode::InvalidRequest,
        format!("cannot use {kind} file {}: {cause}", path.display()),
    )
}
