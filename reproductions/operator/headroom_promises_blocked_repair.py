"""If `status` predicts "three copies fit" after the loss of a server, the repair after that loss must complete.

One partition key holds 16 MB, and other keys hold 48 MB. --control spreads the same rows over all keys.
"""

import json
import subprocess
import time

from operator_support import IS_CONTROL, Cluster, require_condition, run_test

LARGE_ROW_COUNT, SMALL_ROW_COUNT, TEXT = 1600, 4800, "x" * 10000


def main():
    with Cluster(7, 128, disk_limit="248MiB", repair_delay_ms=3000) as cluster:
        cluster.start_cluster()
        keys = [(f"customer-{index}", "") for index in range(SMALL_ROW_COUNT)]
        keys += [
            (f"tenant-{index}" if IS_CONTROL else "tenant", str(index))
            for index in range(LARGE_ROW_COUNT)
        ]
        lines = [
            json.dumps({"table": "orders", "key": key, "sort_key": sort_key, "row": {"text": TEXT}})
            for key, sort_key in keys
        ]
        subprocess.run(
            cluster.build_command("import", "-"), input="\n".join(lines), text=True, check=True
        )
        time.sleep(15)
        require_condition(cluster.wait_until_ready(30), "the cluster is not ready")
        status = cluster.get_status()
        require_condition(not status["problems"], f"status has problems: {status['problems']}")
        print(cluster.check_command("status").split("\n\n", 1)[1])
        if not all(loss["can_repair"] for loss in status["headroom"]):
            return False, "status does not predict that three copies fit"
        lost_index = json.loads(cluster.check_command("locate", "tenant", "--json"))["primary"]
        cluster.stop_servers([lost_index])
        cluster.indexes.remove(lost_index)
        time.sleep(3)
        is_repaired = cluster.wait_until_ready(60)
        status = cluster.get_status()
        print(cluster.check_command("status"))
        degraded_count = sum(partition["state"] != "healthy" for partition in status["partitions"])
        return (
            not is_repaired,
            f'status predicted "three copies fit"; after the loss of server {lost_index}, {degraded_count} partitions stay degraded',
        )


run_test(main)
