"""A key that was reported as `aborted` commits 25 hours later, within its sender's retention of 48 hours.

The query omits `key_retention_ms`; with --control it states it. libfaketime advances all clocks of the servers by 25 hours.
"""

import os
import time
from pathlib import Path
from unittest.mock import patch

from recovery_support import IS_CONTROL, Cluster, create_directory, run_reproduction

RETENTION_OPTIONS = {"key_retention_ms": 48 * 3_600_000}


def main() -> tuple[bool, str]:
    offset_path = create_directory() / "clock-offset"
    offset_path.write_text("+0\n")
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    with patch.dict(
        os.environ,
        LD_PRELOAD=str(library_path),
        FAKETIME_TIMESTAMP_FILE=str(offset_path),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="0",
    ):
        cluster = Cluster().create_cluster()
    time.sleep(2)
    cluster.commit_transaction(
        [
            {
                "op": "put",
                "table": "holds",
                "key": "ada",
                "row": {"lamp": 2},
                "ttl_ms": 24 * 3_600_000,
            }
        ]
    )
    status = cluster.query_status(
        idempotency_key="order-1", age_ms=100, **(RETENTION_OPTIONS if IS_CONTROL else {})
    )["status"]
    assert status == "aborted", f"status is {status}, expected aborted"
    temporary_path = offset_path.with_suffix(".tmp")
    temporary_path.write_text("+25h\n")
    temporary_path.replace(offset_path)
    time.sleep(5)
    cluster.wait_until_ready()
    assert cluster.read_row("holds", "ada") is None, (
        "a row with a ttl of 24 hours has not expired, so the clocks did not advance"
    )
    operations = [{"op": "insert", "table": "orders", "key": "ada", "row": {"lamp": 2}}]
    reply = cluster.run_transaction(operations, idempotency_key="order-1", **RETENTION_OPTIONS)
    assert reply["status"] == "committed" or reply["error"]["code"] == "cancelled", (
        f"unexpected reply {reply}"
    )
    return reply["status"] == "committed", f"the resend under the aborted key answered {reply}"


run_reproduction(main)
