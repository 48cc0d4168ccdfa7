//! Release 0.1 committed UUID keys that were dated up to a minute ahead.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use stampede_client::{ErrorCode, TransactionOptions};

use super::FIXTURE_DIRECTORY;
use crate::harness::{TestCluster, create_increment, run_on_cluster};

pub fn format_uuid(time: SystemTime) -> String {
    let date_ms = time.duration_since(UNIX_EPOCH).unwrap().as_millis();
    format!("{:08x}-{:04x}-7000-8000-000000000000", date_ms >> 16, date_ms & 0xffff)
}

#[tokio::test]
async fn restore_of_an_earlier_release_refuses_the_uuids_that_its_source_may_have_committed() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 8).await;
    let uuid = format_uuid(SystemTime::now() + Duration::from_secs(60));
    let path = format!("{FIXTURE_DIRECTORY}/format-5/backup");
    run_on_cluster(&cluster, &["restore", "--input", &path]).await;

    let (client, increment) = (cluster.connect().await, create_increment("charged"));
    let options = TransactionOptions::default().with_idempotency_key(uuid);
    let failure = client.execute_with(&increment, &options).await.unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::KeyExpired, "{failure}");
    let generated_key = client.generate_key("ada").await.unwrap();
    client.execute_with(&increment, &options.with_idempotency_key(generated_key)).await.unwrap();
}
