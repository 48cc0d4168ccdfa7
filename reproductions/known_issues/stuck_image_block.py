"""A disk block that stays bad after writes costs a server its image of a partition only once.

Zeroing the block before each start models that fault. With --control it is zeroed only before the first.
"""

import base64
import os
import struct
import time

from harness import IS_CONTROL, MIB, Cluster, run_reproduction, wait_until

BLOCK_BYTES = 4096
ROW_BYTES = 400_000
ROW_COUNT = 160
RESTART_COUNT = 4
TIMEOUT_S = 10


def is_image_file(path):
    """Returns whether the file at path starts with the two lengths of an image chunk."""
    stored_bytes, original_bytes = struct.unpack_from("<II", path.read_bytes(), 8)
    return BLOCK_BYTES < stored_bytes <= original_bytes < 2 * MIB


def main():
    cluster = Cluster(server_count=3, partition_count=4).create_cluster()
    rows = {
        str(index): {"data": {"$base64": base64.b64encode(os.urandom(ROW_BYTES)).decode()}}
        for index in range(ROW_COUNT)
    }
    for key, row in rows.items():
        cluster.commit_transaction([{"op": "put", "table": "blobs", "key": key, "row": row}])
    # With an empty disk, server 1 fetches an image of each partition.
    cluster.stop_servers(1)
    cluster.erase_disks(1)
    cluster.start_servers(1)
    cluster.wait_until_ready()
    image_path = next(filter(is_image_file, sorted(cluster.get_data_directory(1).glob("wal-*"))))

    report_counts = []
    for index in range(RESTART_COUNT):
        server_ids = cluster.server_ids if index == RESTART_COUNT - 1 else [1]
        time.sleep(1)
        cluster.stop_servers(*server_ids)
        if index == 0 or not IS_CONTROL:
            with open(image_path, "r+b") as file:
                file.write(bytes(BLOCK_BYTES))
        cluster.start_servers(*server_ids)
        is_ready = wait_until(lambda: all(map(cluster.check_probe, cluster.server_ids)), TIMEOUT_S)
        report_counts.append(cluster.read_log(1).count("lost their images"))
    assert report_counts[0] == 1, f"the zeroed block of {image_path.name} damaged no image"
    if not is_ready:
        cluster.check_command("recover", "--trust-disks", "--yes")
    for key, row in rows.items():
        assert cluster.read_row("blobs", key) == row, f"the row with {key=} differs"
    return report_counts[-1] > 1 or not is_ready, (
        f"total damage reports after each start: {report_counts}; {is_ready=} after all servers crashed"
    )


run_reproduction(main)
