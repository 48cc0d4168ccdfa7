//! `stampede transaction-status`.

use clap::{ArgGroup, Args};
use stampede_client::{IdempotencyKey, Status};
use stampede_json::{StatusRequest, TransactionResponse};

use super::RequestArguments;
use crate::cluster_arguments::ClusterArguments;
use crate::json_error::JsonErrorForm;
use crate::output::{print_json, print_line};

/// The arguments of `transaction-status`.
#[derive(Args)]
#[command(group(ArgGroup::new("subject").required(true)))]
pub struct Arguments {
    /// The key with which the transaction was sent
    #[arg(long, value_name = "KEY", group = "subject", allow_hyphen_values = true)]
    idempotency_key: Option<String>,
    /// The id that a client gave the transaction
    #[arg(long, value_name = "ID", group = "subject")]
    transaction_id: Option<String>,
    /// The time since an undated key was first sent; without it, such a key is not reported as aborted
    #[arg(long, value_name = "MS")]
    age_ms: Option<u64>,
    /// The `key_scope` of the transaction, or '' if it had none; a generated key holds its own
    #[arg(long, value_name = "KEY", requires = "idempotency_key", allow_hyphen_values = true)]
    key_scope: Option<String>,
    /// The retention with which the key was sent, if known
    #[arg(long, value_name = "MS", requires = "idempotency_key")]
    key_retention_ms: Option<u64>,
    #[command(flatten)]
    request: RequestArguments,
}

/// Prints the status. Every definite status is a success.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { idempotency_key, transaction_id, age_ms, key_scope, key_retention_ms, request } =
        arguments;
    let client = (request.cluster.create_client())
        .inspect_err(|error| request.print_json_error(JsonErrorForm::Unknown, error))?;
    let body = StatusRequest {
        idempotency_key,
        transaction_id,
        age_ms,
        key_scope,
        key_retention_ms,
        timeout_ms: request.timeout_ms,
    };
    let status = body.query_status(&client).await.inspect_err(|error| {
        if request.json {
            // The exit code reports the failure even if standard output is closed.
            _ = print_json(&TransactionResponse::from_query_error(error));
        }
    })?;
    match &status {
        _ if request.json => print_json(&TransactionResponse::from_status(&status)),
        Status::Committed => print_line("committed"),
        Status::Aborted { error, .. } => print_line(format!("aborted ({error})")),
        Status::Expired { covered_period: None } => print_line("expired"),
        Status::Expired { covered_period: Some(period) } => {
            let seconds = period.as_secs();
            print_line(format!("expired (aborted, if first sent in the last {seconds} s)"))
        }
    }
}

/// Returns the shell command that settles `key` in `cluster`, or `None` if an argument has a NUL byte.
pub(super) fn format_command(key: &IdempotencyKey, cluster: &ClusterArguments) -> Option<String> {
    let scope = key.get_scope().or((!key.is_generated()).then_some(&[]));
    let flags = [
        ("--idempotency-key", Some(String::from_utf8_lossy(key.get_name()))),
        ("--key-scope", scope.map(String::from_utf8_lossy)),
        ("--key-retention-ms", key.get_retention().map(|time| time.as_millis().to_string().into())),
        ("--cluster", Some(cluster.cluster.join(",").into())),
        ("--ca-file", cluster.ca_file.as_ref().map(|path| path.to_string_lossy())),
        ("--token-file", cluster.token_file.as_ref().map(|path| path.to_string_lossy())),
    ];
    let flags = flags.iter().filter_map(|(flag, value)| Some([*flag, value.as_deref()?]));
    shlex::try_join(["stampede", "transaction-status"].into_iter().chain(flags.flatten())).ok()
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    use super::*;

    #[test]
    fn shell_passes_the_key_and_the_cluster_of_a_printed_command_unchanged() {
        let cluster =
            ClusterArguments { cluster: vec!["[::1]:7".into()], ca_file: None, token_file: None };
        for text in ["สมศักดิ์", "ke$ha", "it's \"a\\b\"\n*"] {
            let key =
                IdempotencyKey::new(text).with_scope(text).with_retention(Duration::from_secs(3));
            let command = format_command(&key, &cluster).unwrap();
            let script = format!("printf '%s|' {command}");
            let output = Command::new("sh").args(["-c", &script]).output().unwrap();
            let expected = format!(
                "stampede|transaction-status|--idempotency-key|{text}|--key-scope|{text}|\
                 --key-retention-ms|3000|--cluster|[::1]:7|"
            );
            assert_eq!(String::from_utf8(output.stdout).unwrap(), expected);
        }
    }
}
