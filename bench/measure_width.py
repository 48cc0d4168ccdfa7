#!/usr/bin/env python3
"""Time every operation through every interface, and the throughput by number of connections.

Run it on a cluster from `stampede local --dir DIRECTORY [--tls]`, with the `stampede` package
installed, after `cargo build --release --bins --examples`. It prints Markdown tables.
"""

import argparse
import asyncio
import json
import os
import resource
import statistics
import subprocess
import time
import uuid
from functools import partial
from pathlib import Path

import stampede

OPERATION_NAMES = ["insert", "get", "check", "update", "put", "scan", "delete"]
# The rows per transaction, the bytes per row and the number of timed transactions.
SHAPES = {
    "2 rows of 100 B": (2, 100, 200),
    "1,000 rows of 100 B": (1000, 100, 20),
    "1 row of 1 MiB": (1, (1 << 20) - 32, 20),
}
# The arguments of replay_requests. A Rust client has one connection per server and one to its seed.
LOADS = {
    "Rust, 1 client, 1 in flight": [],
    "Rust, 4 clients, 128 in flight each": ["--clients=4", "--depth=128"],
    "Rust, 64 clients, 1 in flight each": ["--clients=64"],
    "Rust, 2,500 clients, 1 in flight each": ["--clients=2500"],
    "HTTP, 1 connection": ["--http"],
    "HTTP, 64 connections": ["--http", "--clients=64"],
    "HTTP, 10,000 connections": ["--http", "--clients=10000"],
}
LOAD_SECONDS = 4
MAX_COMMAND_COUNT = 20


def create_operations(name, key_prefix, row_count, row_bytes):
    """Return one transaction in JSON form. Each row has its own key, except in a scan."""
    if name == "scan":
        return [{"op": "scan", "table": "width", "key": f"scan-{row_count}"}]
    row = {"count": 0, "text": "x" * row_bytes}
    arguments = {
        "insert": {"row": row},
        "put": {"row": row},
        "update": {"add": {"count": 1}},
        "check": {"if": [{"exists": True}]},
    }.get(name, {})
    keys = (f"{key_prefix}-{index}" for index in range(row_count))
    return [{"op": name, "table": "width", "key": key, **arguments} for key in keys]


def build_transaction(operations):
    """Convert the JSON form for the Python client."""
    transaction = stampede.Transaction()
    for operation in operations:
        arguments = {
            "conditions" if name == "if" else name: item for name, item in operation.items()
        }
        getattr(transaction, arguments.pop("op"))(**arguments)
    return transaction


def measure_median_ms(function, inputs):
    """Return the median time of `function` over `inputs`."""
    durations = []
    for item in inputs:
        start = time.perf_counter()
        function(item)
        durations.append(time.perf_counter() - start)
    return statistics.median(durations) * 1e3


class Benchmark:
    """The interfaces of one cluster."""

    def __init__(self, directory, binary_directory):
        self.server = json.loads((directory / "cluster.json").read_text())["servers"][0]
        self.binary_directory = binary_directory
        self.tls_arguments = []
        if (credentials := directory / "credentials").exists():
            self.tls_arguments = [f"--credentials={credentials}"]
            os.environ["STAMPEDE_CA_FILE"] = str(credentials / "ca.pem")
            os.environ["STAMPEDE_TOKEN_FILE"] = str(credentials / "read-write.token")
        self.client = stampede.Client(self.server["address"])

    def replay_requests(self, transactions, arguments):
        """Return the report of the program replay_requests."""
        address = self.server["http_address" if "--http" in arguments else "address"]
        command = [self.binary_directory / "examples/replay_requests", "/dev/stdin", address]
        command += self.tls_arguments
        lines = "\n".join(map(json.dumps, transactions)).encode()
        return json.loads(subprocess.check_output(command + arguments, input=lines))

    def time_replay(self, arguments, transactions):
        """Return the median latency through the Rust client or HTTP."""
        report = self.replay_requests(transactions, arguments)
        if report["failed_count"]:
            raise RuntimeError(report["first_error"])
        return report["p50_ms"]

    def time_python(self, transactions):
        """Return the median latency, building the request and decoding the results included."""
        return measure_median_ms(
            lambda operations: self.client.execute(build_transaction(operations)).results,
            transactions,
        )

    def time_command(self, transactions):
        """Return the median time of a `stampede transact` process."""
        command = [
            self.binary_directory / "stampede",
            "transact",
            "--cluster",
            self.server["address"],
        ]
        bodies = [
            json.dumps({"operations": item}).encode() for item in transactions[:MAX_COMMAND_COUNT]
        ]
        return measure_median_ms(lambda body: subprocess.check_output(command, input=body), bodies)

    def print_latencies(self):
        """Print the median latency of one caller."""
        interfaces = {
            "Rust": partial(self.time_replay, []),
            "Python": self.time_python,
            "HTTP": partial(self.time_replay, ["--http"]),
            "Command line": self.time_command,
        }
        for title, (row_count, row_bytes, count) in SHAPES.items():
            scanned = create_operations("put", "", row_count, row_bytes)
            scanned = [
                {**put, "key": f"scan-{row_count}", "sort_key": put["key"]} for put in scanned
            ]
            self.client.execute(build_transaction(scanned))
            print_header([f"{title}, ms", *OPERATION_NAMES])
            for interface, measure in interfaces.items():
                prefixes = [uuid.uuid4().hex[:12] for _ in range(count)]
                medians = [
                    measure(
                        [
                            create_operations(name, prefix, row_count, row_bytes)
                            for prefix in prefixes
                        ]
                    )
                    for name in OPERATION_NAMES
                ]
                print_row([interface, *(f"{median:.2f}" for median in medians)])

    async def measure_asyncio_rate(self, transactions, task_count):
        """Return the transactions per second of one asyncio client."""
        pending = iter(transactions)

        async def run_pending():
            for operations in pending:
                await client.execute(build_transaction(operations))

        async with stampede.AsyncClient(self.server["address"]) as client:
            start = time.perf_counter()
            await asyncio.gather(*(run_pending() for _ in range(task_count)))
            return len(transactions) / (time.perf_counter() - start)

    def print_throughputs(self):
        """Print the throughput of single-row transactions on 100,000 rows."""
        for name in ["put", "get"]:
            transactions = [create_operations(name, index, 1, 100) for index in range(100_000)]
            print_header([name, "tx/s", "p50 ms", "p99 ms", "failed"])
            for title, arguments in LOADS.items():
                report = self.replay_requests(
                    transactions, [*arguments, f"--seconds={LOAD_SECONDS}"]
                )
                latencies = (f"{report[field]:.2f}" for field in ["p50_ms", "p99_ms"])
                print_row(
                    [title, f"{report['committed_per_s']:,.0f}", *latencies, report["failed_count"]]
                )
            rate = asyncio.run(self.measure_asyncio_rate(transactions, 256))
            print_row(["Python asyncio, 256 in flight", f"{rate:,.0f}", "", "", 0])


def print_row(cells):
    """Print one row of a Markdown table."""
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_header(cells):
    """Start a Markdown table."""
    print()
    print_row(cells)
    print_row(["---"] + ["--:"] * (len(cells) - 1))


def main():
    """Run the selected measurements."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the directory of the local cluster")
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--only", choices=["latency", "throughput"])
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    benchmark = Benchmark(arguments.directory, arguments.binary_directory)
    if arguments.only != "throughput":
        benchmark.print_latencies()
    if arguments.only != "latency":
        benchmark.print_throughputs()


if __name__ == "__main__":
    main()
