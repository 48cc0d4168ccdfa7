"""A replacement cluster serves its empty tables while `restore` is already running but still reads its input.

An HTTP caller resends a committed payment, as it must after a broken connection, and reads a stock row. The backup
arrives through a pipe that takes 6 s, like a download. With --control the caller waits for the end of the restore.
"""

import subprocess
import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    generate_uuid7,
    get_outcome,
    run_reproduction,
    spawn_process,
)

PAYMENT = [{"op": "update", "table": "accounts", "key": "ada", "add": {"payment_count": 1}}]
READ = [{"op": "get", "table": "stock", "key": "lamp"}]


def main():
    source = Cluster(name="5e1f09c3").create_cluster()
    time.sleep(1)
    source.put_row("stock", "lamp", {"available": 5})
    key = generate_uuid7()
    source.commit_transaction(PAYMENT, idempotency_key=key)
    source.check_command("backup", "--output", source.directory / "shop.backup")
    backup = (source.directory / "shop.backup").read_bytes()
    source.destroy_servers()

    replacement = Cluster(name="5e1f09c3", addresses_of=source).create_cluster()
    restore = spawn_process(
        replacement.build_command("restore", "--input", "-"),
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
    )  # fmt: skip
    restore.stdin.write(backup[: len(backup) // 2])
    restore.stdin.flush()
    time.sleep(3)

    def send_requests():
        return replacement.run_transaction(READ, timeout_ms=1000), replacement.run_transaction(
            PAYMENT, idempotency_key=key, timeout_ms=1000
        )

    if not IS_CONTROL:
        read, resend = send_requests()
    time.sleep(3)
    print(restore.communicate(backup[len(backup) // 2 :], timeout=60)[0].decode())
    if IS_CONTROL:
        read, resend = send_requests()
    is_row_absent = read["status"] == "committed" and read["results"][0]["row"] is None
    is_second_commit = resend["status"] == "committed" and not resend.get("replayed")
    return is_row_absent or is_second_commit or restore.returncode != 0, (
        f"the stock row is absent: {is_row_absent}; the resend is {get_outcome(resend)}, and the UUID key has committed "
        f"{1 + is_second_commit} times; restore exited with {restore.returncode}"
    )


run_reproduction(main)
