#!/usr/bin/env python3
"""Runs `bench production-sale` with a distant standby, and prints its lag and its promotion time.

The arguments that this script does not know go to the benchmark:

bench/measure_standby.py --workers 2 --rate 110000

`stampede standby` runs in a network namespace of its own, which needs `unshare` and `ip`. There
each server's port belongs to a relay, which delays the connections to the source.
"""

import argparse
import contextlib
import itertools
import json
import os
import queue
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from sale_benchmark import (
    EXECUTABLE,
    Cluster,
    create_metrics_reader,
    format_percentiles,
    format_report,
    read_cpu_time_s,
    split_cpus,
    start_benchmark,
    start_process,
)

SERVER_COUNT = 3
FOLLOWER_CPU_COUNT = 2
RELAY_CPU_COUNT = 2
RELAY_BUFFER_BYTES = 1 << 20
# Joins small segments. The sending threads would otherwise fall behind, and queue without limit.
RELAY_READ_INTERVAL_S = 0.002
# Opens the listeners, passes them to the parent through the socket at stdin, and runs the command.
NAMESPACE_PROGRAM = """
import json, os, socket, subprocess, sys
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
listeners = [socket.create_server(("127.0.0.1", port)) for port in json.loads(sys.argv[1])]
socket.send_fds(socket.socket(fileno=os.dup(0)), [b"."], [each.fileno() for each in listeners])
os.execv(sys.argv[2], sys.argv[2:])
"""


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    """Run `function` on a daemon thread."""
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_with_delay(reader: socket.socket, writer: socket.socket, delay_s: float) -> None:
    """Send the bytes of `reader` to `writer`, each `delay_s` after its arrival."""
    chunks: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()

    def send_chunks() -> None:
        with contextlib.suppress(OSError):
            for send_time, chunk in iter(chunks.get, None):
                time.sleep(max(0, send_time - time.monotonic()))
                writer.sendall(chunk)
            writer.shutdown(socket.SHUT_RDWR)

    writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    start_thread(send_chunks)
    with contextlib.suppress(OSError):
        while chunk := reader.recv(RELAY_BUFFER_BYTES):
            chunks.put((time.monotonic() + delay_s, chunk))
            time.sleep(RELAY_READ_INTERVAL_S)
    chunks.put(None)


def relay_connections(listener: socket.socket, round_trip_s: float) -> None:
    """Connect each client of `listener` to the same address in this process's namespace."""
    while True:
        client, _ = listener.accept()
        with contextlib.suppress(ConnectionError):
            server = socket.create_connection(listener.getsockname())
            start_thread(copy_with_delay, client, server, round_trip_s / 2)
            start_thread(copy_with_delay, server, client, round_trip_s / 2)


@contextlib.contextmanager
def start_follower(
    cpus: list[int], source: Cluster, standby: Cluster, round_trip_s: float
) -> Iterator[subprocess.Popen[str]]:
    """Run `stampede standby` beside `standby`, with a round trip of `round_trip_s` to `source`."""
    round_trips_s = {
        int(address.rpartition(":")[2]): delay_s
        for cluster, delay_s in [(source, round_trip_s), (standby, 0)]
        for address in cluster.seeds.split(",")
    }
    command = ["unshare", "--map-root-user", "--net", sys.executable, "-c", NAMESPACE_PROGRAM]
    command += [json.dumps(list(round_trips_s)), EXECUTABLE, "standby", *standby.build_arguments()]
    command += source.build_arguments("--source", "--source-")
    parent_socket, child_socket = socket.socketpair()
    with start_process(cpus, *command, stdin=child_socket) as process:
        child_socket.close()
        _, descriptors, _, _ = socket.recv_fds(parent_socket, 1, len(round_trips_s))
        for descriptor, delay_s in zip(descriptors, round_trips_s.values(), strict=True):
            start_thread(relay_connections, socket.socket(fileno=descriptor), delay_s)
        yield process


def measure_standby(directory: str, options: argparse.Namespace, arguments: list[str]) -> None:
    """Run the benchmark, and promote the standby while the source is still under load."""
    benchmark_cpus, standby_cpus, follower_cpus, relay_cpus = split_cpus(
        SERVER_COUNT * options.workers, FOLLOWER_CPU_COUNT, RELAY_CPU_COUNT
    )
    os.sched_setaffinity(0, relay_cpus)
    size_arguments = ["--servers", str(SERVER_COUNT), "--workers", str(options.workers)]
    with contextlib.ExitStack() as stack:
        command = [EXECUTABLE, "local", "--tls", "--dir", directory, *size_arguments]
        local = stack.enter_context(start_process(standby_cpus, *command, stdout=subprocess.PIPE))
        next(line for line in local.stdout if "STAMPEDE_CLUSTER" in line)
        layout = json.loads(Path(directory, "cluster.json").read_text())
        standby = Cluster(layout["connection_string"], f"{directory}/credentials")
        urls = [f"https://{server['http_address']}/metrics" for server in layout["servers"]]
        readers = itertools.cycle([create_metrics_reader(url, standby) for url in urls])

        benchmark = stack.enter_context(
            start_benchmark(
                benchmark_cpus, options.warm_up, options.duration, size_arguments + arguments
            )
        )
        source, round_trip_s = benchmark.wait_for_cluster(), options.round_trip_ms / 1000
        with start_follower(follower_cpus, source, standby, round_trip_s) as follower:
            benchmark.wait_for_measurement()
            groups = [[follower.pid], [server["pid"] for server in layout["servers"]]]
            start_times_s = [sum(map(read_cpu_time_s, group)) for group in groups]
            lags_s = benchmark.collect_samples(
                lambda: next(readers)("stampede_standby_lag_seconds")
            )
            follower_core_count, standby_core_count = (
                (sum(map(read_cpu_time_s, group)) - start_time_s) / options.duration
                for group, start_time_s in zip(groups, start_times_s, strict=True)
            )
        start_time = time.monotonic()
        for subcommand in [["standby", "promote", "--force"], ["put", "probes", "promoted", "{}"]]:
            command = [EXECUTABLE, *subcommand, *standby.build_arguments()]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        promotion_s = time.monotonic() - start_time
        report = benchmark.wait_for_report()
    print(
        f"lag {format_percentiles(lags_s)}; promotion {promotion_s:.2f} s; "
        f"the source {format_report(report)}; the standby used {standby_core_count:.2f} cores, "
        f"and the command {follower_core_count:.2f}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--duration", type=float, default=10, help="the measured seconds")
    parser.add_argument("--warm-up", type=float, default=15, help="seconds for the first copy")
    parser.add_argument("--workers", type=int, default=2, help="of each server of both clusters")
    parser.add_argument("--round-trip-ms", type=float, default=80, help="between the regions")
    with tempfile.TemporaryDirectory() as standby_directory:
        measure_standby(standby_directory, *parser.parse_known_args())
