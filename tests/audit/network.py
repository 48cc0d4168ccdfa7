"""Drops or delays packets between the processes of a local cluster, in a network namespace.

All processes use the loopback address, so each server runs under a group id of its own, and
nftables marks every connection with the address number of the server that opened it.
"""

import contextlib
import ctypes
import itertools
import multiprocessing
import socket
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeAlias

from audit.interfaces import Cluster
from audit.local_cluster import Server, wait_until_healthy

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 60_000
# Not `ct state new`: a connection can inherit the entry, and the mark, of one that timed out.
MARK_RULE = "add rule ip audit marks tcp flags & (syn | ack) == syn"
SO_SNDBUFFORCE, SO_RCVBUFFORCE = 32, 33
DATAGRAM_BYTES = 50_000
# A datagram takes 0.5 ms at this rate, so a packet waits for 1 to 5 ms.
QUEUE_DISCIPLINE = "tbf rate 800mbit burst 70kb limit 64mb"
QUEUE_LENGTHS = [2] * 20 + [10] * 200
CLIENT_ID = 0
"""Stands for all clients in a `Link`. It is the mark of a connection that no server opened."""

Link: TypeAlias = tuple[int, int]
"""The address numbers of the sender and the receiver."""


def enter_network_namespace() -> None:
    """Move this process to a new network namespace, so that no rule affects other programs."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "creating a network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # A drop in the input hook is silent, while one in the output hook is reported to the sender.
    _run_nft(
        [
            "add table ip audit",
            "add chain ip audit marks { type filter hook output priority 0; }",
            "add chain ip audit drops { type filter hook input priority 0; }",
            f"{MARK_RULE} ct mark set {CLIENT_ID}",
        ]
    )


def congest_network() -> None:
    """Make all packets queue until this process exits. Needs `enter_network_namespace`."""
    subprocess.run(f"tc qdisc add dev lo root {QUEUE_DISCIPLINE}".split(), check=True)
    # Servers ignore the delay of a connection whose minimum round trip is that of loopback, as it
    # is whenever the queue runs empty. The kernel keeps a minimum for 300 s by default.
    Path("/proc/sys/net/ipv4/tcp_min_rtt_wlen").write_text("2")
    multiprocessing.get_context("spawn").Process(target=_fill_queue, daemon=True).start()


def _fill_queue() -> None:
    """Keep each of `QUEUE_LENGTHS` datagrams in flight, in turn. Not every kernel has netem."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        for option in (SO_SNDBUFFORCE, SO_RCVBUFFORCE):
            udp_socket.setsockopt(socket.SOL_SOCKET, option, 100 * DATAGRAM_BYTES)
        udp_socket.bind(("127.0.0.1", 0))
        in_flight_count = 0
        for queue_length in itertools.cycle(QUEUE_LENGTHS):
            while in_flight_count < queue_length:
                udp_socket.sendto(bytes(DATAGRAM_BYTES), udp_socket.getsockname())
                in_flight_count += 1
            udp_socket.recv(1)
            in_flight_count -= 1


def mark_connections(cluster: Cluster, servers: list[Server]) -> None:
    """Restart each of `servers` under its own group id. Needs `enter_network_namespace`."""
    for server in servers:
        server.group_id = FIRST_GROUP_ID + server.address_number
        _run_nft([f"{MARK_RULE} meta skgid {server.group_id} ct mark set {server.address_number}"])
        server.stop_process()
        server.start_process()
        wait_until_healthy(cluster)


@contextlib.contextmanager
def drop_packets(cluster: Cluster, links: Iterable[Link], loss_percent: int) -> Iterator[None]:
    """Drop `loss_percent` of the packets on each of `links`, until the context ends."""
    matches = []
    for sender, receiver in links:
        if receiver != CLIENT_ID:
            ports = _format_ports(cluster, receiver)
            matches.append(f"ct mark {sender} ct direction original tcp dport {ports}")
        if sender != CLIENT_ID:
            ports = _format_ports(cluster, sender)
            matches.append(f"ct mark {receiver} ct direction reply tcp sport {ports}")
    verdict = f"numgen random mod 100 <= {loss_percent - 1} drop"
    _run_nft([f"add rule ip audit drops {match} {verdict}" for match in matches])
    try:
        yield
    finally:
        _run_nft(["flush chain ip audit drops"])


def _format_ports(cluster: Cluster, number: int) -> str:
    addresses = cluster.addresses[number - 1], cluster.http_addresses[number - 1]
    return "{" + ", ".join(address.rpartition(":")[2] for address in addresses) + "}"


def _run_nft(commands: list[str]) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands) + "\n", text=True, check=True)
