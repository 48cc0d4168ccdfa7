"""Two servers that a lossy recovery left out commit orders while the recovered ones restart. When the groups meet, those
orders are discarded, and nothing reports it. With --control the recovered servers stay up.
"""

import signal
import time

from cluster_support import IS_CONTROL, Cluster, get_outcome, run_reproduction

ORDER_COUNT = 10


def main():
    cluster = Cluster(server_count=5).create_cluster()
    cluster.put_row("stock", "lamp", {"available": 5})
    time.sleep(2)
    excluded_ids = cluster.get_status()["partitions"][cluster.locate_key("lamp")]["replicas"][:2]
    cluster.server_ids = [
        server_id for server_id in cluster.server_ids if server_id not in excluded_ids
    ]
    cluster.signal_servers(signal.SIGSTOP, *excluded_ids)
    # The restart closes the connections, whose buffers would deliver the new routes to the paused servers.
    cluster.kill_servers(*cluster.server_ids)
    cluster.start_servers()
    time.sleep(8)
    cluster.check_command("recover", "--accept-data-loss", "--yes")
    if not IS_CONTROL:
        cluster.kill_servers(*cluster.server_ids)
    cluster.signal_servers(signal.SIGCONT, *excluded_ids)
    time.sleep(5)
    acknowledged_count = 0
    for index in range(ORDER_COUNT):
        write = [{"op": "put", "table": "orders", "key": "lamp", "sort_key": str(index), "row": {}}]
        reply = cluster.run_transaction(write, excluded_ids[0], key_scope="lamp", timeout_ms=1000)
        acknowledged_count += get_outcome(reply) == "committed"
    log_lengths = {server_id: len(cluster.read_log(server_id)) for server_id in excluded_ids}
    if not IS_CONTROL:
        cluster.start_servers()
    time.sleep(10)
    cluster.run_command("recover", "--trust-disks", "--yes")
    scan = cluster.settle_transaction(
        [{"op": "scan", "table": "orders", "key": "lamp"}], cluster.server_ids[0]
    )
    if scan["status"] != "committed":
        return (
            False,
            f"the partition has stopped instead of discarding {acknowledged_count} orders: {get_outcome(scan)}",
        )
    lost_count = acknowledged_count - len(scan["results"][0]["rows"])
    lines = [
        line
        for server_id, length in log_lengths.items()
        for line in cluster.read_log(server_id)[length:].splitlines()
    ]
    print(*[line[:260] for line in lines if "INFO" not in line], sep="\n")
    error_count = sum("ERROR" in line and "no quorum" not in line for line in lines)
    problem_count = len(cluster.get_status()["problems"])
    return lost_count > 0 and error_count + problem_count == 0, (
        f"{lost_count} of {acknowledged_count} acknowledged orders are lost; the left-out servers logged {error_count} "
        f"errors about it, and status lists {problem_count} problems"
    )


run_reproduction(main)
