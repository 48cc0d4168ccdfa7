"""Keys that the builds of directory formats 3 and 4 have reported as `aborted` are `expired` after the upgrade.

With --control, the servers restart with the old program.
"""

import os
import secrets
import signal
import time
import uuid

from standby_support import BINARY, IS_CONTROL, Cluster, run_reproduction

KEY_COUNT = 10


def create_uuid7():
    return str(
        uuid.UUID(int=(time.time_ns() // 10**6) << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62))
    )


def query_statuses(cluster, keys, **options):
    return [
        cluster.post_json("/v1/transactions/status", {"idempotency_key": key, **options})["status"]
        for key in keys
    ]


def count_changed_answers(old_binary):
    cluster = Cluster(binary=old_binary).create_cluster()
    time.sleep(2)
    keys = [create_uuid7() for _ in range(KEY_COUNT)]
    statuses = query_statuses(cluster, keys)
    assert set(statuses) == {"aborted"}, f"the old program answered {statuses}"
    cluster.check_command("balance", "pause")
    cluster.stop_servers(signal_number=signal.SIGTERM)
    cluster.binary = old_binary if IS_CONTROL else BINARY
    cluster.start_servers()
    cluster.wait_until_ready()
    statuses = query_statuses(cluster, keys, **({} if IS_CONTROL else {"key_scope": ""}))
    print(statuses)
    cluster.destroy_cluster()
    return KEY_COUNT - statuses.count("aborted")


def main():
    counts = [
        count_changed_answers(os.environ[name])
        for name in ("STAMPEDE_9A75D6C", "STAMPEDE_C14DED4", "STAMPEDE_4D95198")
    ]
    return any(
        counts
    ), f"of {KEY_COUNT} answers `aborted` in each of formats 3, 4 and 5, {counts} have changed"


run_reproduction(main)
