"""An export fills an empty cluster while its source keeps running. The new cluster reports keys that the source commits
afterward as `aborted`. With --control a backup and a restore replace the export and the import.
"""

import time
from collections import Counter

from cluster_support import IS_CONTROL, Cluster, generate_uuid7, run_reproduction

KEY_COUNT = 10
PAYMENT = [{"op": "update", "table": "accounts", "key": "ada", "add": {"payment_count": 1}}]
# An import expires the UUIDs of the minute after the export.
WAIT_S = 64


def main():
    source, target = Cluster().create_cluster(), Cluster().create_cluster()
    source.put_row("stock", "lamp", {"available": 5})
    path = source.directory / ("shop.backup" if IS_CONTROL else "rows.jsonl")
    source.check_command("backup" if IS_CONTROL else "export", "--output", path)
    print(target.check_command(*(["restore", "--input", path] if IS_CONTROL else ["import", path])))
    time.sleep(WAIT_S)
    uuid_statuses, undated_statuses = Counter(), Counter()
    for index in range(KEY_COUNT):
        key = generate_uuid7()
        source.commit_transaction(PAYMENT, idempotency_key=key)
        uuid_statuses[target.query_status(idempotency_key=key, key_scope="")["status"]] += 1
        key = f"checkout-{index}"
        source.commit_transaction(PAYMENT, idempotency_key=key, timeout_s=5)
        undated_statuses[
            target.query_status(idempotency_key=key, key_scope="", age_ms=20_000)["status"]
        ] += 1
    print("retire-source:", target.run_command("retire-source").stdout)
    return uuid_statuses["aborted"] + undated_statuses["aborted"] > 0, (
        f"the source committed {KEY_COUNT} UUID keys, which are {dict(uuid_statuses)} on the new cluster, and "
        f"{KEY_COUNT} undated keys, which are {dict(undated_statuses)}"
    )


run_reproduction(main)
