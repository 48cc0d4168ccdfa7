"""A block of the log that is unreadable at one start and readable at the next makes every later start panic.

Server 3 misses so many writes that it fetches an image. Then all servers are killed. At the next start of server 3, the
block with that image's switch record fails with EIO. It is started again before the other servers, and the block is
readable now. With --control, the block stays unreadable. Needs gcc.
"""

import os
import signal
import subprocess
import time

import stampede
from directory_format import BLOCK_BYTES, read_manifest, read_switches
from recovery_support import IS_CONTROL, Cluster, run_reproduction, wait_until

START_COUNT, ROW_COUNT, ROW_BYTES, WRITE_COUNT = 3, 100, 200_000, 1000
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  struct stat status;
  off64_t bad_offset = atoll(getenv("BAD_OFFSET"));
  if (fstat(descriptor, &status) == 0 && status.st_ino == strtoull(getenv("BAD_INODE"), 0, 10)
      && offset <= bad_offset && bad_offset < offset + (off64_t)length) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
"""


def start_third_server(cluster, environment):
    """Returns whether the server loads its data."""
    os.environ.update(environment)
    cluster.start_servers(3)
    for name in environment:
        del os.environ[name]
    wait_until(lambda: not cluster.is_running(3) or cluster.check_probe(3, "/healthz"), 20)
    time.sleep(2)
    return cluster.is_running(3)


def main():
    cluster = Cluster(
        partition_count=1, server_arguments=["--shutdown-delay-ms", 0]
    ).create_cluster()
    library_path = cluster.directory / "fault.so"
    command = ["gcc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"]
    subprocess.run(command, input=FAULT_LIBRARY_SOURCE, text=True, check=True)
    directory = cluster.get_data_directory(3)
    with stampede.Client(cluster.get_seeds(), timeout=20) as client:

        def write_rows(write_count, row_bytes):
            for index in range(write_count):
                row = {"value": os.urandom(row_bytes)}
                client.execute(stampede.Transaction().put("rows", str(index % ROW_COUNT), row=row))

        write_rows(10, 10)
        cluster.stop_servers(3)
        write_rows(WRITE_COUNT, ROW_BYTES)
        cluster.start_servers(3)
        cluster.wait_until_ready()
        write_rows(10, 10)
        time.sleep(0.5)
    cluster.stop_servers()
    switches = read_switches(directory, read_manifest(directory))
    switch = next(switch for switch in reversed(switches) if switch.partition == 0)
    fault = {
        "LD_PRELOAD": str(library_path),
        "BAD_INODE": str(switch.path.stat().st_ino),
        "BAD_OFFSET": str(switch.offset // BLOCK_BYTES * BLOCK_BYTES),
    }
    assert start_third_server(cluster, fault), (
        f"the first start failed: {cluster.read_log(3)[-400:]}"
    )
    assert "lost records" in cluster.read_log(3), "the first start reported no damage"
    cluster.stop_servers(3, signal_number=signal.SIGTERM)
    for index in range(START_COUNT):
        if start_third_server(cluster, fault if IS_CONTROL else {}):
            return False, f"start {index + 2} loaded the data"
        if index == 0:
            cluster.start_servers(1, 2)
    cause = next(
        line
        for line in reversed(cluster.read_log(3).splitlines())
        if "gap" in line or "ERROR" in line
    )
    return True, (
        f"{START_COUNT} of {START_COUNT} starts on a readable disk ended with the status "
        f"{cluster.processes[3].returncode}: {cause}"
    )


run_reproduction(main)
