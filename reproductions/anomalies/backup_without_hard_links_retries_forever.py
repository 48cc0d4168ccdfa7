"""A continuous backup to a file system without hard links neither stores a restorable chain nor exits.

strace fails each link with EPERM, as FAT does. With --control links work.
"""

from cluster_support import (
    IS_CONTROL,
    Cluster,
    run_program,
    run_reproduction,
    spawn_process,
    wait_until,
)

TIMEOUT_S = 20


def main():
    cluster = Cluster(partition_count=2).create_cluster()
    cluster.put_row("orders", "first", {})
    output, log_path, trace_path = (
        cluster.directory / name for name in ("backup", "backup.log", "trace")
    )
    tracer = ["strace", "-Df", "--seccomp-bpf", "-o", trace_path, "-e", "trace=link,linkat"]
    if not IS_CONTROL:
        tracer += ["-e", "inject=link,linkat:error=EPERM"]
    with open(log_path, "w") as log_file:
        backup = spawn_process(
            [*tracer, *cluster.build_command("backup", "--follow", "--output", output)],
            stderr=log_file,
        )

    def has_result():
        return backup.poll() is not None or run_program("export", "--input", output).returncode == 0

    has_started = wait_until(
        lambda: (trace_path.exists() and "link" in trace_path.read_text()) or has_result(), 30, 0.3
    )
    assert has_started and "strace:" not in log_path.read_text(), log_path.read_text()
    is_stuck = not wait_until(has_result, TIMEOUT_S, 0.5)
    print(log_path.read_text()[-600:])
    return is_stuck, (
        f"the backup still runs without a restorable chain after {TIMEOUT_S} s: {is_stuck}; "
        f"{trace_path.read_text().count('INJECTED')} links failed"
    )


run_reproduction(main)
