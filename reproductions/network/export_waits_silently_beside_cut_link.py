"""Beside one failed link, `export` and `backup` of one row take over 10 s, and omit the documented warning.

1. Start five servers, and drop the packets between two of them. Every partition keeps serving.
2. Run `export` and `backup`.

docs/monitoring.md says that they log a warning when they fall back to a commit time. With --control the link works.
"""

import struct
import time

import stampede
from routed_cluster import MAX_NODES, run_reproduction

FALLBACK_TIMEOUT_S = 10


def run_test(cluster, is_control):
    for source, target in () if is_control else ((3, 4), (4, 3)):
        struct.pack_into("I", cluster.link_table, 12 * (source * MAX_NODES + target) + 8, 100)
    time.sleep(2)
    with stampede.Client(cluster.addresses) as client:
        client.execute(stampede.Transaction().put("orders", "ada", row={}), until_settled=True)
    results = {}
    for command in "export", "backup":
        start_time = time.monotonic()
        result = cluster.run_command(command, "--output", cluster.directory / command)
        result.check_returncode()
        results[command] = round(time.monotonic() - start_time, 1), result.stderr
    has_bug = any(
        duration_s > FALLBACK_TIMEOUT_S and "warn" not in error_text.lower()
        for duration_s, error_text in results.values()
    )
    return has_bug, f"seconds and standard error: {results}"


run_reproduction(run_test, 5, 12)
