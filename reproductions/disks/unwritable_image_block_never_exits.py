"""A server with one unwritable block under an image stops replicating for good, and never exits.

The volume is ext4 on a loop device. With --control, no block is unwritable.
"""

import contextlib
import errno
import fcntl
import os
import random
import struct
import threading
import time

import stampede
from power_devices import PowerDevices
from storage_support import IS_CONTROL, Cluster, require_condition, run_test, wait_until

FIBMAP, ROW_COUNT, ROW_BYTES, DISK_TIMEOUT_S, OBSERVATION_S = 1, 200, 50_000, 5, 45
HEADER = struct.Struct("<QII")


def write_rows(cluster, stop_event):
    with stampede.Client(",".join(map(cluster.get_address, cluster.indexes)), timeout=2) as client:
        while not stop_event.wait(0.002):
            transaction = stampede.Transaction()
            transaction.put(
                "rows", f"key-{random.randrange(ROW_COUNT)}", row={"bytes": os.urandom(ROW_BYTES)}
            )
            with contextlib.suppress(stampede.StampedeError):
                client.execute(transaction)


def find_image_block(directory):
    """Returns the device block of the first block of a pool file that starts with a chunk of an image."""
    for path in sorted(directory.glob("wal-*.log")):
        with open(path, "rb") as file:
            _, stored_bytes, original_bytes = HEADER.unpack(file.read(HEADER.size))
            if 0 < stored_bytes <= original_bytes < 4 << 20:
                return struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", 0)))[0]


def check_exit():
    with Cluster(
        3, 8, memory_limit="700MiB", disk_limit="256MiB", disk_timeout_ms=DISK_TIMEOUT_S * 1000
    ) as cluster:
        devices = PowerDevices(cluster, [3], 400, has_ext4=True)
        cluster.start_cluster()
        stop_event = threading.Event()
        threading.Thread(target=write_rows, args=(cluster, stop_event), daemon=True).start()
        directory = cluster.get_data_directory(3)
        require_condition(
            wait_until(lambda: find_image_block(directory), 60, 0.5),
            "server 3 wrote no image in 60 s",
        )
        devices[3].bad_block = find_image_block(directory)
        devices[3].write_errno = 0 if IS_CONTROL else errno.EIO
        if not IS_CONTROL:
            require_condition(
                wait_until(lambda: "Input/output error" in cluster.read_log(3), 60),
                "no write met the block in 60 s",
            )
        start_time = last_ready_time = time.monotonic()
        while time.monotonic() - start_time < OBSERVATION_S and cluster.is_running(3):
            if cluster.send_request(3, "GET", "/readyz", timeout_s=2)[0] == 200:
                last_ready_time = time.monotonic()
            time.sleep(0.2)
        stop_event.set()
        degraded_s = time.monotonic() - last_ready_time
        if not cluster.is_running(3):
            return (
                False,
                f"server 3 exited with {cluster.processes[3].returncode} after {time.monotonic() - start_time:.1f} s",
            )
        error_count = sum(" ERROR " in line for line in cluster.read_log(3).splitlines())
        return degraded_s > 4 * DISK_TIMEOUT_S, (
            f"after {OBSERVATION_S} s with --disk-timeout-ms {DISK_TIMEOUT_S * 1000}, server 3 still runs, has logged {error_count} errors, "
            f"and has not been ready for {degraded_s:.0f} s; {cluster.run_command('status').stdout.splitlines()[1]}"
        )


run_test(check_exit)
