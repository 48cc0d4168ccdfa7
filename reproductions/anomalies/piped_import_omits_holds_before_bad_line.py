"""A piped import stops at a bad line. It has written the stock row, but not the earlier holds that return its units.

With --control the input has no bad line.
"""

import json
import time

from cluster_support import IS_CONTROL, Cluster, run_reproduction

HOLD_COUNT = 3


def main():
    source, target = Cluster().create_cluster(), Cluster().create_cluster()
    source.put_row("stock", "lamp", {"available": 10 - HOLD_COUNT})
    on_expire = [{"op": "update", "table": "stock", "key": "lamp", "add": {"available": 1}}]
    for index in range(HOLD_COUNT):
        hold = {
            "table": "holds",
            "key": "lamp",
            "sort_key": str(index),
            "row": {},
            "ttl_ms": 4000,
            "on_expire": on_expire,
        }
        source.commit_transaction([{"op": "put", **hold}])
    lines = source.check_command("export") + (
        "" if IS_CONTROL else '{"table": "orders", "key": "ada", "ro\n'
    )
    result = target.run_command("import", "-", "--keep-keys", input_text=lines)
    print(result.stdout, result.stderr)
    hold_count = target.check_command("export").count('"holds"')
    time.sleep(6)
    row = target.read_row("stock", "lamp")
    return row is not None and row["available"] != 10, (
        f"import exited with {result.returncode} and wrote {hold_count} of the {HOLD_COUNT} holds; after their expiry "
        f"the stock of 10 is {json.dumps(row)}"
    )


run_reproduction(main)
