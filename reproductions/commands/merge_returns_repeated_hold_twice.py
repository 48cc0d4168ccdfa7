"""`import --merge` returns the units of a hold twice if the hold has two lines, a short lifetime, and a key with over 4,096 holds.

--control imports the same file with --replace.
"""

import json
import random
import time

from backup_support import IS_CONTROL, Cluster, create_directory, run_reproduction, wait_until

KEY_COUNT, HOLD_COUNT = 4, 5000


def main():
    cluster, path = Cluster().create_cluster(), create_directory() / "rows.jsonl"
    keys, lines = [f"sku-{index}" for index in range(KEY_COUNT)], []
    for key in keys:
        update = {"op": "update", "table": "stock", "key": key, "add": {"available": 1}}
        lines.append({"table": "stock", "key": key, "row": {"available": 0}})
        for index in range(HOLD_COUNT):
            hold = {
                "table": "holds",
                "key": key,
                "sort_key": str(index),
                "row": {"note": "x" * 300},
                "ttl_ms": 1,
                "on_expire": [update],
            }
            lines += [hold] * random.choice([1, 2])
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    cluster.check_command("import", path, "--keep-keys", "--replace" if IS_CONTROL else "--merge")

    def read_counts():
        return [cluster.read_row("stock", key)["available"] for key in keys]

    assert wait_until(lambda: min(read_counts()) >= HOLD_COUNT, 15), (
        f"the holds did not expire: {read_counts()}"
    )
    time.sleep(1)
    return max(
        counts := read_counts()
    ) > HOLD_COUNT, f"{HOLD_COUNT} holds of each key returned {counts} units"


run_reproduction(main)
