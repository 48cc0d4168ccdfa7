//! `stampede locate`.

use std::ffi::{OsStr, OsString};

use clap::Args;
use serde_json::json;
use stampede_client::Client;
use stampede_protocol::id::{PartitionId, ServerId};

use super::RequestArguments;
use crate::json_error::JsonErrorForm;
use crate::output::{print_json, print_line};

/// The arguments of `locate`.
#[derive(Args)]
pub struct Arguments {
    /// The partition key
    key: OsString,
    #[command(flatten)]
    request: RequestArguments,
}

/// Prints the partition and its route.
pub async fn run(Arguments { key, request }: Arguments) -> anyhow::Result<()> {
    let result = print_route(&key, &request).await;
    result.inspect_err(|error| request.print_json_error(JsonErrorForm::WithoutStatus, error))
}

async fn print_route(key: &OsStr, request: &RequestArguments) -> anyhow::Result<()> {
    let mut options = request.cluster.to_client_options()?;
    options.settings.timeout = request.get_timeout().unwrap_or(options.settings.timeout);
    let client = Client::connect(options).await?;
    let partition_count = client.get_partition_count().await?;
    let partition = PartitionId::from_key(key.as_encoded_bytes(), partition_count);
    let route = client.get_routing().await?.get_route(partition).cloned().unwrap_or_default();
    if request.json {
        let (primary, replicas) = (route.primary, route.replicas);
        return print_json(
            &json!({"partition": partition, "primary": primary, "replicas": replicas}),
        );
    }
    let primary = route.primary.map_or("unknown".to_owned(), |server| server.to_string());
    let replicas = Vec::from_iter(route.replicas.iter().map(ServerId::to_string)).join(", ");
    print_line(format!("partition {partition}: primary {primary}, replicas {replicas}"))
}
