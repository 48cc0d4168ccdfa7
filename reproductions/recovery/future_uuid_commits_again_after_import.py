"""A UUID key that 4d95198 has committed ahead of its date is `aborted`, or commits again, after an import.

$STAMPEDE_OLD_BINARY is that release. With --control the UUIDs have the present date.
"""

import collections
import time
import uuid

from recovery_support import IS_CONTROL, OLD_BINARY, Cluster, get_error_code, run_reproduction

CLOCK_SKEW_S = 0 if IS_CONTROL else 20
INCREMENT = [{"op": "update", "table": "counters", "key": "charged", "add": {"count": 1}}]


def main() -> tuple[bool, str]:
    source = Cluster(binary=OLD_BINARY).create_cluster()
    key_time = time.time() + CLOCK_SKEW_S
    first_uuid = int(key_time * 1000) << 80 | 7 << 76 | 2 << 62
    keys = [str(uuid.UUID(int=first_uuid + index)) for index in range(10)]
    for key in keys:
        source.commit_transaction(INCREMENT, idempotency_key=key)
    path = source.directory / "rows.jsonl"
    source.check_command("export", "--output", path)
    source.destroy_cluster()

    target = Cluster().create_cluster()
    target.check_command("import", path)
    assert IS_CONTROL or time.time() < key_time, f"the import ended after {CLOCK_SKEW_S=}"
    time.sleep(max(0, key_time - time.time()))
    statuses = collections.Counter(
        target.query_status(idempotency_key=key, key_scope="")["status"] for key in keys[:5]
    )
    resends = collections.Counter(
        get_error_code(target.run_transaction(INCREMENT, idempotency_key=key)) for key in keys[5:]
    )
    row = target.read_row("counters", "charged")
    return (
        "aborted" in statuses or row["count"] != len(keys),
        f"statuses {dict(statuses)}, resends {dict(resends)}, row {row} after {len(keys)} keys",
    )


run_reproduction(main)
