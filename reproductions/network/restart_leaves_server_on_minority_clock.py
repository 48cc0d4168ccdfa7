"""After one restart, a server with a correct clock follows the two fast clocks among five for good.

1. The wall clocks of two of five servers step 120 ms ahead. The others contradict them, and a continuous backup runs.
2. Server 1, whose clock is correct, is down for 4 s. It starts again, and all servers become ready.
3. Five seconds later a client commits orders, and records when each was acknowledged.

No commit time may lead its acknowledgement, and `export --as-of` must hold every order acknowledged before that time.
With --control no server restarts.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from datetime import UTC, datetime

from routed_cluster import RoutedCluster

CORRECT_NODES, FAST_NODES = [0, 1, 2], [3, 4]
CLOCK_OFFSET_S, ORDER_DURATION_S, MAX_LEAD_S = 0.12, 5, 0.03


def commit_order(cluster, node):
    """Returns the key, the commit time and the time of the acknowledgement, or None without a commit."""
    key = uuid.uuid4().hex
    operations = [
        {"op": "put", "table": "orders", "key": key, "row": {"time": {"$commit_time": True}}},
        {"op": "get", "table": "orders", "key": key},
    ]
    body = {"operations": operations, "idempotency_key": key}
    status, text = cluster.send_http(node, "/v1/transactions", body)
    acknowledgement_time = time.time()
    results = json.loads(text).get("results") if status == 200 else None
    return results and (key, results[-1]["row"]["time"] / 1e6, acknowledgement_time)


def run_test(cluster):
    for node in FAST_NODES:
        cluster.set_clock_offset(node, 0)
    for node in CORRECT_NODES + FAST_NODES:
        cluster.start_server(node)
    cluster.run_command("init", "--partitions", 16).check_returncode()
    assert cluster.wait_until_ready(), "the new cluster is not ready"
    time.sleep(2)
    for node in FAST_NODES:
        cluster.set_clock_offset(node, CLOCK_OFFSET_S)
    backup_directory = cluster.directory / "backup"
    command = [cluster.binary, "backup", "--follow", "--output", backup_directory]
    command += ["--cluster", ",".join(cluster.addresses)]
    cluster.processes["backup"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    time.sleep(4)

    def read_clock_messages():
        logs = [(cluster.directory / f"server-{node}.log").read_text() for node in FAST_NODES]
        return [line for log in logs for line in log.splitlines() if "wall clock" in line]

    assert len(read_clock_messages()) == len(FAST_NODES), "the fast clocks are not contradicted"
    if "--control" not in sys.argv:
        cluster.stop_server(0)
        time.sleep(4)
        cluster.start_server(0)
        assert cluster.wait_until_ready(), "the cluster is not ready after the restart"
    time.sleep(5)
    orders, deadline = [], time.monotonic() + ORDER_DURATION_S
    while time.monotonic() < deadline:
        orders += filter(None, (commit_order(cluster, node) for node in (0, FAST_NODES[0])))
    print("problems:", json.loads(cluster.send_http(0, "/v1/cluster", timeout=5)[1])["problems"])
    time.sleep(4)
    leads = [(commit_time - end_time, end_time) for _, commit_time, end_time in orders]
    max_lead_s, as_of = max(leads)[0], max(leads)[1] + MAX_LEAD_S
    as_of_text = datetime.fromtimestamp(as_of, UTC).isoformat()
    command = [cluster.binary, "export", "--input", backup_directory, "--as-of", as_of_text]
    export = subprocess.run(command, capture_output=True, text=True, timeout=20)
    exported_keys = {json.loads(line).get("key") for line in export.stdout.splitlines()}
    expected_keys = {key for key, _, end_time in orders if end_time <= as_of - MAX_LEAD_S}
    early_count = sum(lead_s > MAX_LEAD_S for lead_s, _ in leads)
    print(
        f"{early_count} of {len(orders)} commit times lead their acknowledgements, by up to "
        f"{max_lead_s * 1000:.0f} ms; export --as-of exited with {export.returncode} and omits "
        f"{len(expected_keys - exported_keys)} of {len(expected_keys)} acknowledged orders"
    )
    return early_count > 0


def main():
    directory = tempfile.mkdtemp()
    cluster = RoutedCluster(directory, len(CORRECT_NODES + FAST_NODES), 0, ["--workers", "1"])
    try:
        return int(run_test(cluster))
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        cluster.close()
        shutil.rmtree(directory, ignore_errors=True)


sys.exit(main())
