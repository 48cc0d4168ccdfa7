//! `--consistency`.

use super::run_line;
use crate::harness::TestCluster;

#[tokio::test]
async fn consistency_selects_a_read_level() {
    let cluster = TestCluster::start().await;
    run_line(&cluster, r#"put t k {"n":1}"#).await.into_stdout();
    for read in
        ["get t k", "scan t k", r#"transact {"operations":[{"op":"get","table":"t","key":"k"}]}"#]
    {
        let output =
            run_line(&cluster, &format!("{read} --consistency snapshot")).await.into_stdout();
        assert!(output.contains(r#"{"n":1}"#), "{output}");
        run_line(&cluster, &format!("{read} --consistency weak"))
            .await
            .assert_failure(2, "strict, snapshot, stale");
    }
    run_line(&cluster, "scan t k --consistency stale").await.into_stdout();
    let write = r#""operations":[{"op":"delete","table":"t","key":"k"}]"#;
    for line in [
        format!("transact {{{write}}} --consistency snapshot"),
        format!("transact {{{write}}} --consistency stale"),
        format!(r#"transact {{"consistency":"snapshot",{write}}}"#),
    ] {
        run_line(&cluster, &line).await.assert_failure(2, "read-only");
    }
    assert_eq!(run_line(&cluster, "get t k").await.into_json()["n"], 1);
}
