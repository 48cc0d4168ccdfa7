//! The text with which a client or a server finds its cluster: `[NAME@]HOST:PORT,HOST:PORT`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode};
use crate::handshake::ServerIdentity;
use crate::id::ClusterId;

const PROXY_PREFIX: &str = "unix:";
const NAME_DIGIT_COUNT: usize = 8;

/// The high half of a [`ClusterId`], written as eight hexadecimal digits.
///
/// An operator can choose it before `init`, and a cluster that replaces a lost one keeps it. The low half
/// is new at every `init`, so the servers and running clients of two such clusters still refuse each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterName(pub u32);

impl ClusterId {
    /// Returns the id of a new cluster with `name`.
    pub fn from_name(name: ClusterName, random_bits: u32) -> Self {
        Self(u64::from(name.0) << u32::BITS | u64::from(random_bits))
    }

    /// Returns the name under which connection strings accept the cluster.
    pub fn get_name(self) -> ClusterName {
        ClusterName((self.0 >> u32::BITS) as u32)
    }
}

impl ServerIdentity {
    /// Fails with `cluster_changed` if the server belongs to a cluster with another name than `expected`.
    pub fn check_cluster_name(&self, expected: Option<ClusterName>) -> Result<(), Error> {
        match expected.zip(self.cluster.map(|cluster| cluster.id.get_name())) {
            Some((expected, actual)) if expected != actual => {
                let message =
                    format!("the server belongs to cluster {actual}, not to cluster {expected}");
                Err(Error::new(ErrorCode::ClusterChanged, message))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for ClusterName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:0NAME_DIGIT_COUNT$x}", self.0)
    }
}

impl FromStr for ClusterName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let name = u32::from_str_radix(text, 16).ok().map(Self);
        name.filter(|name| name.to_string().eq_ignore_ascii_case(text)).ok_or_else(|| {
            let message = format!(
                "cluster name {text:?} is not {NAME_DIGIT_COUNT} hexadecimal digits; `stampede status` \
                 shows the name of a cluster, and `openssl rand -hex 4` generates a new one"
            );
            Error::new(ErrorCode::InvalidRequest, message)
        })
    }
}

impl From<ClusterName> for String {
    fn from(name: ClusterName) -> Self {
        name.to_string()
    }
}

impl TryFrom<String> for ClusterName {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

/// The addresses of some servers, and the name of the cluster that is expected there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConnectionString {
    /// Without a name, any cluster at the addresses is accepted.
    pub cluster_name: Option<ClusterName>,
    /// The `host:port` of each server.
    pub addresses: Vec<String>,
    /// The socket of a `stampede proxy` on this host, from an entry `unix:/PATH`.
    pub proxy_socket: Option<PathBuf>,
}

impl ConnectionString {
    /// Parses `entries` as if commas joined them. A name before any address applies to all.
    pub fn from_entries(entries: &[impl AsRef<str>]) -> Result<Self, Error> {
        let mut result = Self::default();
        for entry in entries.iter().flat_map(|entry| entry.as_ref().split(',')).map(str::trim) {
            if let Some(path) =
                entry.strip_prefix(PROXY_PREFIX).filter(|path| path.starts_with('/'))
            {
                if result.proxy_socket.replace(path.into()).is_some() {
                    let message = "the connection string names two proxy sockets";
                    return Err(Error::new(ErrorCode::InvalidRequest, message));
                }
                continue;
            }
            let (name, address) = match entry.split_once('@') {
                Some((name, address)) => (Some(name.parse()?), address),
                None => (None, entry),
            };
            if let Some((first, second)) = result.cluster_name.zip(name)
                && first != second
            {
                let message =
                    format!("the connection string names two clusters: {first} and {second}");
                return Err(Error::new(ErrorCode::InvalidRequest, message));
            }
            validate_address(address)?;
            result.cluster_name = result.cluster_name.or(name);
            result.addresses.push(address.to_owned());
        }
        Ok(result)
    }
}

impl fmt::Display for ConnectionString {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(name) = self.cluster_name {
            write!(formatter, "{name}@")?;
        }
        let proxy =
            self.proxy_socket.iter().map(|path| format!("{PROXY_PREFIX}{}", path.display()));
        formatter.write_str(&Vec::from_iter(self.addresses.iter().cloned().chain(proxy)).join(","))
    }
}

/// Rejects an `address` without a host or a port, which would otherwise look like a server that is
/// down.
pub fn validate_address(address: &str) -> Result<(), Error> {
    let is_host = |host: &str| !host.is_empty() && !host.contains(['@', ',']);
    match address.rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => Ok(()),
        _ => {
            let message = format!("address {address:?} is not HOST:PORT, such as 127.0.0.1:7400");
            Err(Error::new(ErrorCode::InvalidRequest, message))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_before_any_address_applies_to_all() {
        for entries in [
            &["00c0ffee@a:1,[::1]:2"][..],
            &["a:1", " 00C0FFEE@[::1]:2"],
            &["00c0ffee@a:1", "00c0ffee@[::1]:2"],
        ] {
            let parsed = ConnectionString::from_entries(entries).unwrap();
            assert_eq!(parsed.cluster_name, Some(ClusterName(0xc0_ffee)));
            assert_eq!(parsed.to_string(), "00c0ffee@a:1,[::1]:2");
        }
        assert_eq!(ConnectionString::from_entries(&["a:1"]).unwrap().cluster_name, None);
    }

    #[test]
    fn invalid_connection_string_is_refused_with_its_cause() {
        for (text, expected) in [
            ("@a:1", "hexadecimal"),
            ("shop@a:1", "hexadecimal"),
            ("c0ffee@a:1", "hexadecimal"),
            ("+0c0ffee@a:1", "hexadecimal"),
            ("000c0ffee@a:1", "hexadecimal"),
            ("00c0ffee@", "HOST:PORT"),
            ("00c0ffee@00c0ffee@a:1", "HOST:PORT"),
            ("00c0ffee@a:1,00000001@b:1", "two clusters"),
        ] {
            let error = ConnectionString::from_entries(&[text]).unwrap_err();
            assert!(error.message.contains(expected), "{text}: {error}");
        }
    }
}
