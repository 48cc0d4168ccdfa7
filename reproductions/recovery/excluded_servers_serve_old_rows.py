"""Two servers that were paused during `recover --accept-data-loss` serve old rows until they reach a recovered server.

They resume while the recovered servers are down. With --control those stay up.
"""

import json
import signal
import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction


def main() -> tuple[bool, str]:
    cluster = Cluster(server_count=5).create_cluster()
    cluster.commit_transaction(
        [{"op": "put", "table": "stock", "key": "lamp", "row": {"available": 5}}]
    )
    time.sleep(2)
    partition = json.loads(cluster.check_command("status", "--json"))["partitions"][
        cluster.locate_key("lamp")
    ]
    excluded_ids = partition["replicas"][:2]
    cluster.server_ids = [
        server_id for server_id in cluster.server_ids if server_id not in excluded_ids
    ]
    cluster.signal_servers(signal.SIGSTOP, *excluded_ids)
    # The restart closes the connections, whose buffers would deliver the new routes to the paused servers.
    cluster.stop_servers(*cluster.server_ids)
    cluster.start_servers()
    time.sleep(8)
    cluster.check_command("recover", "--accept-data-loss", "--yes")
    cluster.commit_transaction(
        [{"op": "put", "table": "stock", "key": "lamp", "row": {"available": 0}}],
        cluster.server_ids[0],
    )
    if not IS_CONTROL:
        cluster.stop_servers(*cluster.server_ids)
    cluster.signal_servers(signal.SIGCONT, *excluded_ids)
    time.sleep(5)
    replies = [
        cluster.run_transaction([{"op": "get", "table": "stock", "key": "lamp"}], server_id)
        for server_id in excluded_ids
        if cluster.is_running(server_id)
    ]
    rows = [reply["results"][0]["row"] for reply in replies if reply["status"] == "committed"]
    return {
        "available": 5
    } in rows, f"after available was set to 0, the excluded servers return {rows}"


run_reproduction(main)
