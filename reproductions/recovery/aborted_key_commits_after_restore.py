"""A key that was reported as `aborted` commits after `restore` has lost its cancellation.

The backup precedes the status query, and the delayed request arrives after the restore. With --control the backup follows the query.
"""

import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction


def main() -> tuple[bool, str]:
    source = Cluster().create_cluster()
    time.sleep(2)
    backup_path = source.directory / "shop.backup"
    if not IS_CONTROL:
        source.check_command("backup", "--output", backup_path)
    status = source.query_status(idempotency_key="order-1", age_ms=100)["status"]
    assert status == "aborted", f"status is {status}, expected aborted"
    if IS_CONTROL:
        source.check_command("backup", "--output", backup_path)
    source.destroy_cluster()
    target = Cluster(addresses_of=source).create_cluster()
    target.check_command("restore", "--input", backup_path)
    reply = target.run_transaction(
        [{"op": "insert", "table": "orders", "key": "ada", "row": {"lamp": 2}}],
        idempotency_key="order-1",
    )
    assert reply["status"] == "committed" or reply["error"]["code"] == "cancelled", (
        f"unexpected reply {reply}"
    )
    return reply[
        "status"
    ] == "committed", f"the delayed request under the aborted key answered {reply}"


run_reproduction(main)
