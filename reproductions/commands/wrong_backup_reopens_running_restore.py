"""A second `restore` with a backup of another partition count reopens the cluster while the first scans its backup.

The first then undoes an acknowledged deletion. With --control there is no second command.
"""

import json
import signal
import subprocess

from backup_support import (
    IS_CONTROL,
    Cluster,
    create_directory,
    get_error_code,
    run_reproduction,
    spawn_process,
)

FILLER_COUNT = 200000
DELETION = [{"op": "delete", "table": "cards", "key": "stolen"}]


def main():
    directory = create_directory()
    other = Cluster(partition_count=4).create_cluster()
    other.check_command("backup", "--output", directory / "other.backup")
    other.destroy_cluster()
    source = Cluster().create_cluster()
    rows = [
        {"table": "cards", "key": key, "row": {"name": "x" * 100}}
        for key in ["stolen", *map(str, range(FILLER_COUNT))]
    ]
    (directory / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    source.check_command("import", directory / "rows.jsonl", "--keep-keys")
    source.check_command("backup", "--output", directory / "shop.backup")
    source.destroy_cluster()
    target = Cluster().create_cluster()
    restore = spawn_process(
        target.build_command("restore", "--input", directory / "shop.backup"),
        stderr=subprocess.PIPE,
        text=True,
    )
    # This note precedes the scan of the backup. The pause stands for the duration of that scan in a large backup.
    assert any("the backup is of cluster" in line for line in restore.stderr), (
        "restore printed no note about the cluster's name"
    )
    restore.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        print(target.run_command("restore", "--input", directory / "other.backup").stderr)
    outcome = get_error_code(target.run_transaction(DELETION, timeout_ms=1000))
    restore.send_signal(signal.SIGCONT)
    print(restore.communicate(timeout=30)[1])
    is_stored = restore.returncode == 0 and target.read_row("cards", "stolen") is not None
    return (
        outcome == "committed" and is_stored,
        f"the deletion ended as {outcome}, restore exited with {restore.returncode}, is_stored={is_stored}",
    )


run_reproduction(main)
