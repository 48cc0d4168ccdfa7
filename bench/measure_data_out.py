"""Measures table scans, exports, change feeds and archiving on three local servers.

Run it from the repository, with the Python package installed:

cargo build --release -p stampede --bins --example count_rows
python -m bench.measure_data_out reads
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.request import urlopen

import stampede

from audit.interfaces import Cluster, send_http
from audit.local_cluster import Server, run_local_cluster, wait_until_healthy

SALE = "stampede bench flash-sale --no-pin --stock-rows 100000 --shoppers 100000"
FAULT_INTERVAL = 30
SETTLE_DURATION = 2
SAMPLE_DURATION = 2


def run_shell(command: str) -> str:
    """Run `command` and return its standard output."""
    return subprocess.check_output(["bash", "-o", "pipefail", "-c", command], text=True)


@contextlib.contextmanager
def run_in_background(command: str) -> Iterator[subprocess.Popen[bytes]]:
    """Run `command` without its output, and kill it at the end."""
    with subprocess.Popen(command.split(), stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def count_http_items(cluster: Cluster, path: str, request: dict[str, str], field: str) -> int:
    """Follow the cursors of `path`, and count the items in `field` of the responses."""
    item_count = 0
    while True:
        _, page = send_http(cluster.http_addresses[0], path, request, timeout=30)
        item_count += len(page[field])
        if "cursor" not in page or page.get("changes") == []:
            return item_count
        request["cursor"] = page["cursor"]


def count_python_changes(client: stampede.Client, feed: str) -> int:
    """Read `feed` until it is empty."""
    page, change_count = client.read_feed(feed), 0
    while page.changes:
        change_count += len(page.changes)
        page = client.read_feed(feed, page.cursor)
    return change_count


def list_readers(cluster: Cluster, table: str) -> dict[str, Callable[[], int | str]]:
    """Return each way to read all rows of `table`. It returns their number."""
    client, archive = stampede.Client(), f"archive {table} --unchanged-for 0 --output-directory"
    scan, feed = {"table": table}, {"feed": f"{table}-http"}
    rust = cluster.binary.parent / "examples" / "count_rows"
    return {
        "Rust feed": lambda: run_shell(f"{rust} feed {table}-rust"),
        "Python feed": lambda: count_python_changes(client, f"{table}-python"),
        "HTTP feed": lambda: count_http_items(cluster, "/v1/feeds/read", feed, "changes"),
        "feed read": lambda: run_shell(f"stampede feed read {table}-command | wc -l"),
        "Rust scan": lambda: run_shell(f"{rust} scan {table}"),
        "Python scan": lambda: sum(1 for _ in client.scan_table(table)),
        "HTTP scan": lambda: count_http_items(cluster, "/v1/tables/scan", scan, "rows"),
        "scan-table": lambda: run_shell(f"stampede scan-table {table} | wc -l"),
        "Rust snapshot": lambda: run_shell(f"{rust} snapshot {table}"),
        "export": lambda: run_shell(f"stampede export --table {table} | wc -l"),
        "archive": lambda: json.loads(run_shell(f"stampede {archive} a --json"))["deleted_count"],
    }


def import_table(table: str, row_count: int) -> None:
    """Write `row_count` rows of 250 bytes to `table`."""
    with Path("rows.jsonl").open("w") as file:
        for number in range(row_count):
            line = {"table": table, "key": f"{number}", "row": {"text": os.urandom(120).hex()}}
            print(json.dumps(line), file=file)
    run_shell("stampede import rows.jsonl")


def time_reader(name: str, count_rows: Callable[[], int | str], expected_count: int) -> None:
    """Print the duration of `count_rows`, which must return `expected_count`."""
    start_time = time.monotonic()
    if (row_count := int(count_rows())) != expected_count:
        raise RuntimeError(f"{name} returned {row_count} of {expected_count} rows")
    print(f"{name}, {row_count} rows: {time.monotonic() - start_time:.2f} s", flush=True)


def measure_pipe(cluster: Cluster, row_count: int) -> None:
    """Time a backup of the `row_count` rows of `cluster` that is piped into a new cluster."""
    with run_local_cluster(cluster.binary, Path(f"copy-{row_count}").resolve(), []) as (copy, _):
        restore = f"stampede restore --input - --json --cluster {copy.addresses[0]}"
        command = f"stampede backup --output - | {restore}"
        time_reader("pipe", lambda: json.loads(run_shell(command))["row_count"], row_count)


def measure_reads(cluster: Cluster, large_count: int) -> None:
    """Time each reader on two tables of one cluster, with one row and `large_count` rows."""
    import_table("small", 1)
    measure_pipe(cluster, 1)
    import_table("large", large_count)
    measure_pipe(cluster, 1 + large_count)
    for table, row_count in {"small": 1, "large": large_count}.items():
        for interface in ("rust", "python", "http", "command"):
            run_shell(f"stampede feed create {table}-{interface} --table {table} --max-bytes 64GB")
        import_table(table, row_count)
        for name, count_rows in list_readers(cluster, table).items():
            time_reader(name, count_rows, row_count)


def count_commits(cluster: Cluster) -> int:
    """Return the number of transactions that the servers have committed."""
    texts = (urlopen(f"http://{host}/metrics").read().decode() for host in cluster.http_addresses)
    return sum(map(int, re.findall(r"^stampede_commits_total (\d+)", "".join(texts), re.MULTILINE)))


def measure_commit_rate(cluster: Cluster) -> float:
    """Wait for the steady state, and return the commits per second."""
    time.sleep(SETTLE_DURATION)
    start_count, start_time = count_commits(cluster), time.monotonic()
    time.sleep(SAMPLE_DURATION)
    return (count_commits(cluster) - start_count) / (time.monotonic() - start_time)


def measure_feed_cost(cluster: Cluster, table: str, pair_count: int, flags: list[str]) -> None:
    """Compare the rates of an overloaded sale with and without a consumed feed of `table`.

    They alternate within one run, because two runs differ by more than the feed costs.
    """
    sale = " ".join([SALE, *flags])
    run_shell(f"{sale} --step load")
    run_flags = f"--step run --duration 600 --start-at {int(time.time()) + 2} --result run"
    with run_in_background(f"{sale} {run_flags}"):
        time.sleep(SETTLE_DURATION)
        plain_rates, costs = [measure_commit_rate(cluster)], []
        for _ in range(pair_count):
            run_shell(f"stampede feed create orders --table {table}")
            with run_in_background("stampede feed read orders --follow"):
                feed_rate = measure_commit_rate(cluster)
            [feed] = json.loads(run_shell("stampede feed list --json"))
            run_shell("stampede feed delete orders")
            plain_rates.append(measure_commit_rate(cluster))
            plain_rate = statistics.mean(plain_rates[-2:])
            costs.append(1 - feed_rate / plain_rate)
            backlog = f"backlog {feed['backlog_bytes'] >> 20} MiB"
            print(f"{plain_rate:.0f} and {feed_rate:.0f} commits/s, {backlog}", flush=True)
    print(f"cost: median {statistics.median(costs):.1%}, {min(costs):.1%} to {max(costs):.1%}")


def run_soak(cluster: Cluster, servers: list[Server], bench_arguments: list[str]) -> None:
    """Archive the orders of a sale under faults, import them again, and run the sale's audit."""
    sale = " ".join([SALE, *bench_arguments])
    run_shell(f"{sale} --step load")
    archive = "stampede archive sale.orders --unchanged-for 10 --interval 2 --output-directory a"
    start_time = int(time.time()) + 2
    with run_in_background(f"{sale} --step run --start-at {start_time} --result run") as generator:
        for round_index, server in enumerate(itertools.cycle(servers)):
            with run_in_background(archive):
                time.sleep(FAULT_INTERVAL / 2)
                inject_fault(server, round_index % 4)
                time.sleep(FAULT_INTERVAL / 2)
                wait_until_healthy(cluster)
            if generator.poll() is not None:
                break
            print(f"{time.time() - start_time:.0f} s: {describe_memory(cluster)}", flush=True)
    print(run_shell("cat a/*.jsonl | stampede import --format jsonl --keep-keys -"))
    print(run_shell(f"{sale} --step audit --result audit >&2; stampede bench merge run audit"))


def inject_fault(server: Server, kind: int) -> None:
    """Pause `server`, stop it, kill it, or kill it and empty its disk, for two seconds."""
    if kind == 0:
        server.send_signal(signal.SIGSTOP)
        time.sleep(2)
        server.send_signal(signal.SIGCONT)
        return
    server.stop_process(signal.SIGTERM if kind == 1 else signal.SIGKILL)
    if kind == 3:
        server.replace_disk(None)
    time.sleep(2)
    server.start_process()


def describe_memory(cluster: Cluster) -> str:
    """Return the size of the replicated state of each server."""
    sizes = [server["byte_count"] >> 20 for server in cluster.get_json("/v1/cluster")["servers"]]
    return f"{sizes} MiB"


def main() -> None:
    """Start a cluster in a temporary directory, and run one measurement."""
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `bench`.")
    parser.add_argument("mode", choices=["reads", "feed-cost", "soak"])
    parser.add_argument("--binary", type=Path, default=Path("target/release/stampede"))
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--feed-table", default="sale.orders")
    parser.add_argument("--pair-count", type=int, default=7)
    arguments, bench_arguments = parser.parse_known_args()
    binary = arguments.binary.resolve()
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.chdir(directory),
        run_local_cluster(binary, Path(directory, "cluster"), []) as (cluster, servers),
    ):
        os.environ["STAMPEDE_CLUSTER"] = ",".join(cluster.addresses)
        os.environ["PATH"] = f"{binary.parent}:{os.environ['PATH']}"
        if arguments.mode == "reads":
            measure_reads(cluster, arguments.row_count)
        elif arguments.mode == "soak":
            run_soak(cluster, servers, bench_arguments)
        else:
            measure_feed_cost(cluster, arguments.feed_table, arguments.pair_count, bench_arguments)


if __name__ == "__main__":
    main()
