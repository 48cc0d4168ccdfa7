"""The servers of a replacement cluster boot with clocks an hour behind, and are corrected after the restore. The command's
clock and the backup's own time both contradict them. UUID keys that the source committed after the backup are then
`aborted`, or commit again. With --control the clocks are correct.
"""

import time
from collections import Counter

from cluster_support import IS_CONTROL, Cluster, generate_uuid7, get_outcome, run_reproduction

KEY_COUNT = 20
PAYMENT = [{"op": "update", "table": "accounts", "key": "ada", "add": {"payment_count": 1}}]


def main():
    source = Cluster(name="5e1f09c3").create_cluster()
    source.put_row("stock", "lamp", {"available": 5})
    source.check_command("backup", "--output", source.directory / "shop.backup")
    keys = [generate_uuid7() for _ in range(KEY_COUNT)]
    for key in keys:
        source.commit_transaction(PAYMENT, idempotency_key=key)
    source.destroy_servers()

    replacement = Cluster(name="5e1f09c3", addresses_of=source)
    for server_id in replacement.server_ids:
        replacement.set_clock_offset(server_id, 0 if IS_CONTROL else -3600)
    replacement.create_cluster()
    restore = replacement.run_command("restore", "--input", source.directory / "shop.backup")
    print(restore.stdout, restore.stderr)
    for server_id in replacement.server_ids:
        replacement.set_clock_offset(server_id, 0)
    time.sleep(3)
    if restore.returncode != 0:
        replacement.check_command("restore", "--input", source.directory / "shop.backup")
    resends = Counter(
        get_outcome(replacement.settle_transaction(PAYMENT, idempotency_key=key)) for key in keys
    )
    return resends["committed"] > 0, (
        f"restore exited with {restore.returncode}; the resends of {KEY_COUNT} committed UUID keys are {dict(resends)}"
    )


run_reproduction(main)
