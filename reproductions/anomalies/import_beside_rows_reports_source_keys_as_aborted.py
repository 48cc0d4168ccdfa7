"""After an import of a converted export, or of one into a cluster with rows, keys that the source commits are `aborted`.

With --control both clusters are empty and import the unchanged export.
"""

import json
import time

from cluster_support import IS_CONTROL, Cluster, run_reproduction

PAYMENT = [{"op": "update", "table": "accounts", "key": "ada", "add": {"payment_count": 1}}]
QUERY_DURATION_S = 12


def main():
    source, empty_target, used_target = (
        Cluster(partition_count=1).create_cluster() for _ in range(3)
    )
    source.put_row("stock", "lamp", {"available": 5})
    path, converted_path = source.directory / "rows.jsonl", source.directory / "converted.jsonl"
    source.check_command("export", "--output", path)
    lines = map(json.loads, path.read_text().splitlines())
    rows = [
        {name: line[name] for name in ("table", "key", "row")}
        for line in lines
        if line.get("table") == "stock"
    ]
    converted_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    if not IS_CONTROL:
        used_target.put_row("prices", "lamp", {"price": 80})
    empty_target.check_command("import", path if IS_CONTROL else converted_path)
    used_target.check_command("import", path)
    targets = {"converted": empty_target, "beside rows": used_target}
    statuses, deadline = {}, time.monotonic() + QUERY_DURATION_S
    while time.monotonic() < deadline and list(statuses.values()) != ["aborted"] * 2:
        time.sleep(1)
        key, send_time = f"checkout-{time.monotonic_ns()}", time.monotonic()
        source.commit_transaction(PAYMENT, idempotency_key=key)
        for name, target in targets.items():
            if statuses.get(name) != "aborted":
                age_ms = int((time.monotonic() - send_time) * 1000) + 1000
                statuses[name] = target.query_status(
                    idempotency_key=key, key_scope="", age_ms=age_ms
                )["status"]
    return "aborted" in statuses.values(), f"keys that the source has committed are {statuses}"


run_reproduction(main)
