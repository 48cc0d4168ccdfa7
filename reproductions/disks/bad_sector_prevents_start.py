"""One unreadable sector in the log prevents every start, if the block layer reports it as a medium error (ENODATA).

The volume is ext4 on a loop device, so the kernel produces the errno. With --control, the device reports EIO instead.
"""

import errno
import fcntl
import mmap
import os
import signal
import struct

from power_devices import PowerDevices
from storage_support import IS_CONTROL, Cluster, require_condition, run_test, wait_until

FIBMAP, BLOCK_BYTES, START_COUNT = 1, 4096, 3


def find_used_block(directory):
    """Returns a file of the pool whose first block is written, and the number of that block on the device."""
    for path in sorted(directory.glob("wal-*.log")):
        with open(path, "rb") as file:
            if any(file.read(BLOCK_BYTES)):
                return path, struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", 0)))[0]
    require_condition(False, f"no file in {directory} is written")


def read_errno(path):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    try:
        os.preadv(descriptor, [mmap.mmap(-1, BLOCK_BYTES)], 0)
    except OSError as error:
        return error.errno
    finally:
        os.close(descriptor)


def check_start():
    with Cluster(3, 4, memory_limit="512MiB", shutdown_delay_ms=0) as cluster:
        devices = PowerDevices(cluster, [3], 400, has_ext4=True)
        cluster.start_cluster()
        for index in range(50):
            cluster.commit_transaction(
                [{"op": "put", "table": "rows", "key": f"key-{index}", "row": {"value": index}}]
            )
        cluster.stop_servers([3], signal.SIGTERM)
        path, devices[3].bad_block = find_used_block(cluster.get_data_directory(3))
        expected_errno = devices[3].read_errno = errno.EIO if IS_CONTROL else errno.ENODATA
        require_condition(
            read_errno(path) == expected_errno,
            f"a direct read of {path.name} gave errno {read_errno(path)}, expected {expected_errno}",
        )
        for attempt in range(START_COUNT):
            cluster.start_server(3)
            wait_until(lambda: not cluster.is_running(3) or cluster.wait_until_ready(0.2), 30)
            if cluster.is_running(3):
                require_condition(cluster.wait_until_ready(5), "server 3 runs, but is not ready")
                return (
                    False,
                    f"start {attempt + 1} repaired 1 unreadable block ({errno.errorcode[expected_errno]})",
                )
        return (
            True,
            f"{START_COUNT} of {START_COUNT} starts failed on 1 unreadable block: {cluster.read_log(3).splitlines()[-1]}",
        )


run_test(check_start)
