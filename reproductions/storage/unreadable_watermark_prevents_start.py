"""One unreadable block, in `watermark`, must not prevent every start.

With --control the block has wrong bytes instead.
"""

import stat

from faulty_device import FaultyDevices
from storage_support import IS_CONTROL, Cluster, run_test


def test_unreadable_watermark():
    with Cluster() as cluster:
        FaultyDevices(cluster, [3])
        cluster.start_cluster()
        cluster.commit_transaction(
            [{"op": "put", "table": "orders", "key": "1", "row": {"paid": True}}]
        )
        cluster.stop_servers([3])
        watermark = cluster.directory / "backing-3" / "data" / "watermark"
        if IS_CONTROL:
            watermark.write_bytes(bytes(watermark.stat().st_size))
        else:
            watermark.chmod(0o600 | stat.S_ISVTX)
        cluster.start_server(3)
        if cluster.wait_until_ready(8):
            return False, "server 3 rejoined"
        return (
            True,
            f"server 3 exited with {cluster.processes[3].poll()}: {cluster.read_log(3).splitlines()[-1]}",
        )


run_test(test_unreadable_watermark)
