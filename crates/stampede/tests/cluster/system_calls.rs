//! Servers for which one system call hangs or is forbidden.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, io};

use crate::harness::{TestCluster, create_increment};
use crate::slots::acquire_slot;

/// Exceeds the timeout within [`TestCluster::start`], which then waits until its servers have stopped.
/// A server whose main thread hangs never stops.
const START_TIMEOUT: Duration = Duration::from_secs(90);

/// Gives `action` to each call of `system_call` by this thread and the processes that it starts.
/// Returns the descriptor of the listener, if `flags` request one.
#[expect(unsafe_code, reason = "seccomp has no safe wrapper")]
fn install_filter(system_call: libc::c_long, action: u32, flags: libc::c_ulong) -> i32 {
    let create_instruction =
        |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut instructions = [
        create_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        create_instruction(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, 1, system_call as u32),
        create_instruction(libc::BPF_RET | libc::BPF_K, 0, action),
        create_instruction(libc::BPF_RET | libc::BPF_K, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    // SAFETY: `program` and `instructions` outlive the call, which copies them.
    let result = unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64);
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program)
    };
    assert!(result >= 0, "seccomp: {}", io::Error::last_os_error());
    result as i32
}

/// Resumes the first call of each main thread, which the start of a server needs. All others hang.
#[expect(unsafe_code, reason = "seccomp has no safe wrapper")]
fn resume_startup_calls(listener: i32) {
    let mut resumed_ids = BTreeSet::new();
    loop {
        // SAFETY: The structure has only integers.
        let mut call: libc::seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: `call` has the type that the request writes.
        if unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) } != 0 {
            return;
        }
        let status = fs::read_to_string(format!("/proc/{}/status", call.pid)).unwrap_or_default();
        if !status.contains(&format!("\nTgid:\t{}\n", call.pid)) {
            continue;
        }
        if resumed_ids.insert(call.pid) {
            let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
            let mut response = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
            // SAFETY: `response` has the type that the request reads.
            unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut response) };
        } else {
            eprintln!("the main thread of process {} hangs in its second call", call.pid);
        }
    }
}

/// Starts a cluster under [`install_filter`], on a thread that no other test uses, and commits a write.
fn assert_cluster_commits(system_call: libc::c_long, action: u32, flags: libc::c_ulong) {
    let thread = std::thread::spawn(move || {
        let listener = install_filter(system_call, action, flags);
        if action == libc::SECCOMP_RET_USER_NOTIF {
            std::thread::spawn(move || resume_startup_calls(listener));
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            acquire_slot().await;
            let result = tokio::time::timeout(START_TIMEOUT, TestCluster::start()).await;
            let cluster = result.unwrap_or_else(|_| {
                panic!("no start within {START_TIMEOUT:?} with system_call={system_call} filtered")
            });
            cluster.connect().await.execute(&create_increment("key")).await.unwrap();
        });
    });
    thread.join().unwrap();
}

#[test]
fn servers_commit_while_statfs_hangs() {
    // The call waits for the listener, which is never read.
    assert_cluster_commits(
        libc::SYS_statfs,
        libc::SECCOMP_RET_USER_NOTIF,
        libc::SECCOMP_FILTER_FLAG_NEW_LISTENER,
    );
}

#[test]
fn servers_commit_where_io_uring_enter_is_forbidden() {
    assert_cluster_commits(
        libc::SYS_io_uring_enter,
        libc::SECCOMP_RET_ERRNO | libc::EPERM as u32,
        0,
    );
}
