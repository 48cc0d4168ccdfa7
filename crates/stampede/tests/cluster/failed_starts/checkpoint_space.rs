//! A final checkpoint that lacks disk space, or could.

use super::*;

#[tokio::test]
async fn final_checkpoint_is_retried_beyond_the_disk_timeout_until_another_signal() {
    let mut cluster = start_memory_cluster(&["--disk-timeout-ms=1000"]).await;
    let own_limit = getrlimit(Resource::Fsize);
    let set_file_size_limit = |cluster: &TestCluster, index: usize, current| {
        let pid = Pid::from_raw(cluster.get_servers()[index].pid as i32);
        prlimit(pid, Resource::Fsize, Rlimit { current, ..own_limit }).unwrap();
    };
    (0..3).for_each(|index| set_file_size_limit(&cluster, index, Some(1 << 20)));
    (0..3).for_each(|index| cluster.send_signal(index, Signal::TERM));
    for index in 0..3 {
        let has_timed_out = async || cluster.read_log_tail(index).contains("keeping the rows");
        wait_until("the disk timeout has passed", has_timed_out).await;
    }
    cluster.send_signal(2, Signal::TERM);
    assert_eq!(cluster.wait_for_exit(2).await.code(), Some(1));
    for index in 0..2 {
        set_file_size_limit(&cluster, index, own_limit.current);
        assert!(cluster.wait_for_exit(index).await.success());
    }
}
