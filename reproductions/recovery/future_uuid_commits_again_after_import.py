"""A UUID key that 0.1.0 has committed ahead of its date is `aborted`, or commits again, after an import.

It needs an export that was converted, or a target that has rows. $STAMPEDE_4D95198 is version 0.1.0.
--control imports the unchanged export into two empty clusters.
"""

import collections
import json
import os
import time
import uuid
from pathlib import Path

from recovery_support import (
    IS_CONTROL,
    Cluster,
    create_directory,
    get_error_code,
    run_reproduction,
)

CLOCK_SKEW_S = 20
INCREMENT = [{"op": "update", "table": "counters", "key": "charged", "add": {"count": 1}}]
OTHER_WRITE = [{"op": "put", "table": "settings", "key": "currency", "row": {"code": "EUR"}}]


def convert_export(path: Path) -> Path:
    """Returns a copy of the export at path with the same rows, in the JSON format of Python."""
    converted_path = path.with_name("converted.jsonl")
    rows = map(json.loads, path.read_text().splitlines())
    converted_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return converted_path


def check_keys(target: Cluster, keys: list[str]) -> tuple[bool, str]:
    """Queries half of the committed keys and resends the others. Returns whether an answer is wrong."""
    statuses = collections.Counter(
        target.query_status(idempotency_key=key, key_scope="")["status"] for key in keys[::2]
    )
    resends = collections.Counter(
        get_error_code(target.run_transaction(INCREMENT, idempotency_key=key)) for key in keys[1::2]
    )
    count = target.read_row("counters", "charged")["count"]
    return (
        "aborted" in statuses or count != len(keys),
        f"statuses {dict(statuses)}, resends {dict(resends)}, count {count} after {len(keys)} keys",
    )


def main() -> tuple[bool, str]:
    source = Cluster(binary=os.environ["STAMPEDE_4D95198"]).create_cluster()
    empty_target, used_target = Cluster().create_cluster(), Cluster().create_cluster()
    key_time = time.time() + CLOCK_SKEW_S
    first_uuid = int(key_time * 1000) << 80 | 7 << 76 | 2 << 62
    keys = [str(uuid.UUID(int=first_uuid + index)) for index in range(10)]
    for key in keys:
        source.commit_transaction(INCREMENT, idempotency_key=key)
    path = create_directory() / "rows.jsonl"
    source.check_command("export", "--output", path)
    source.destroy_cluster()

    empty_target.check_command("import", path if IS_CONTROL else convert_export(path))
    assert time.time() < key_time - 1, f"the import took longer than {CLOCK_SKEW_S=}"
    if not IS_CONTROL:
        used_target.commit_transaction(OTHER_WRITE)
    assert time.time() < key_time - 5, "the second import would start too late"
    # Beside rows, the import waits until the export is a minute old.
    used_target.check_command("import", path)
    time.sleep(max(0, key_time - time.time()))
    results = {
        "converted export": check_keys(empty_target, keys),
        "target with rows": check_keys(used_target, keys),
    }
    return (
        any(has_bug for has_bug, _ in results.values()),
        "; ".join(f"{name}: {message}" for name, (_, message) in results.items()),
    )


run_reproduction(main)
