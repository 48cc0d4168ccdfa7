"""`export` and `backup` use an uncertified cut without the documented warning.

1. Start seven servers, and drop the packets between the last one and three others. Two of those are the relays of the third.
2. Run `export` and `backup`.

With --control all links work.
"""

import struct
import time

from routed_cluster import MAX_NODES, run_reproduction

FALLBACK_TIMEOUT_S = 10


def run_test(cluster, is_control):
    for node in () if is_control else (0, 1, 5):
        for source, target in (node, 6), (6, node):
            struct.pack_into("I", cluster.link_table, 12 * (source * MAX_NODES + target) + 8, 100)
    time.sleep(2)
    results = {}
    for command in "export", "backup":
        start_time = time.monotonic()
        result = cluster.run_command(command, "--output", cluster.directory / command)
        result.check_returncode()
        results[command] = round(time.monotonic() - start_time, 1), result.stderr
    has_bug = any(
        duration_s > FALLBACK_TIMEOUT_S and "no certified cut" not in error_text
        for duration_s, error_text in results.values()
    )
    return has_bug, f"seconds and standard error: {results}"


run_reproduction(run_test, 7, 28)
