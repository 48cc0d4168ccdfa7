"""A cluster whose servers have their own network namespaces, joined by packet_router.c.

It needs root, `ip`, `gcc` and /dev/net/tun. Each server is the node with its id, and the script is the last node.
"""

import ctypes
import fcntl
import mmap
import os
import struct
import subprocess
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.processes import spawn_process

LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET, TUNSETIFF, MAX_NODE_COUNT = 0x40000000, 0x400454CA, 16
# The indexes of two fields of the router's table, in words of 4 bytes.
QUEUE_TIME_INDEX, FIRST_RATE_INDEX = 799, 816


def _check_result(result: int, operation: str) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{operation} failed")


class RoutedCluster(Cluster):
    def __init__(self, server_count: int, partition_count: int, mtu: int = 32000) -> None:
        super().__init__(server_count, partition_count, server_arguments=["--insecure"])
        self.nodes, self.namespaces, devices = range(1, server_count + 2), {}, []
        for node in self.nodes:
            _check_result(LIBC.unshare(CLONE_NEWNET), "unshare(CLONE_NEWNET)")
            self.namespaces[node] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            devices.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(devices[-1], TUNSETIFF, struct.pack("16sH", b"tun0", 0x1001))
            commands = (
                f"link set lo up\naddr add 10.91.0.{node}/24 dev tun0\n"
                f"link set tun0 mtu {mtu} txqueuelen 5000 up\n"
            )
            subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        table_path, router_path = self.directory / "links", self.directory / "packet_router"
        table_path.write_bytes(bytes(4096))
        self.link_table = mmap.mmap(os.open(table_path, os.O_RDWR), 4096)
        source_path = Path(__file__).with_name("packet_router.c")
        subprocess.run(["gcc", "-O2", "-o", router_path, source_path], check=True)
        spawn_process([router_path, table_path, *devices], pass_fds=devices)
        for device in devices:
            os.close(device)

    def allocate_addresses(self, server_id: int) -> tuple[str, str]:
        return f"10.91.0.{server_id}:20000", f"10.91.0.{server_id}:20001"

    def get_process_options(self, server_id: int) -> dict[str, Any]:
        def enter_namespace() -> None:
            _check_result(LIBC.setns(self.namespaces[server_id], CLONE_NEWNET), "setns")

        return super().get_process_options(server_id) | {"preexec_fn": enter_namespace}

    def set_delay(self, source_node: int, target_node: int, delay_ms: float) -> None:
        link_index = (source_node - 1) * MAX_NODE_COUNT + target_node - 1
        struct.pack_into("I", self.link_table, 12 * link_index, int(delay_ms * 1000))

    def limit_outbound_rate(self, node: int, rate_kbit: int, queue_ms: int) -> None:
        struct.pack_into("I", self.link_table, 4 * QUEUE_TIME_INDEX, queue_ms * 1000)
        struct.pack_into("I", self.link_table, 4 * (FIRST_RATE_INDEX + node - 1), rate_kbit)

    def list_partitions(self) -> Any:
        return self.fetch_json("/v1/cluster")["partitions"]
