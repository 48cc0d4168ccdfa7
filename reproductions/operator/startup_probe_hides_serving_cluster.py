"""The startup probe of docs/kubernetes.yml must pass on a pod that serves, or the Service has no endpoint.

All three servers are killed, two start again, and `recover --trust-disks` runs. --control starts all three.
"""

import re
import time

from operator_support import CHECKOUT, IS_CONTROL, Cluster, require_condition, run_test, wait_until


def main():
    manifest = (CHECKOUT / "docs/kubernetes.yml").read_text()
    paths = re.findall(r"(?:startup|readiness)Probe:\s+httpGet: \{path: ([^,]+),", manifest)
    require_condition(paths, "the manifest has no startup or readiness probe")
    with Cluster() as cluster:
        cluster.start_cluster()
        cluster.stop_servers(cluster.indexes)
        indexes = cluster.indexes if IS_CONTROL else [1, 2]
        for index in indexes:
            cluster.start_server(index)
        time.sleep(3)
        if not IS_CONTROL:
            cluster.check_command("recover", "--trust-disks", "--yes")
        cluster.check_command("put", "stock", "boots", '{"available": 12}')

        def list_ready_pods():
            return [
                index for index in indexes if all(cluster.is_ready(index, path) for path in paths)
            ]

        has_endpoint = wait_until(list_ready_pods, 30, 2)
        statuses = {
            path: [cluster.send_request(index, "GET", path)[0] for index in indexes]
            for path in paths
        }
        cluster.check_command("put", "stock", "boots", '{"available": 11}')
        return (
            not has_endpoint,
            f"writes commit, and {len(list_ready_pods())} of {len(indexes)} pods are Ready: {statuses}",
        )


run_test(main)
