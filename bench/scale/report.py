"""Prints where the time went in each record that `bench.scale.machine` has saved, as Markdown."""

import argparse
import gzip
import json
import re
import statistics
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]
PHASES = ("start", "load", "audit")
KINDS = ("multi_partition", "write", "read")
PROCESS_KEYS = ("process.user", "process.system")
BUSY_KEYS = tuple(f"cpu.{state}" for state in ("user", "nice", "system", "irq", "softirq"))
AUDIT_RESULTS = {True: "passed", False: "FAILED", None: "none"}
COUNTED_PREFIXES = ("events_total", "failures_total", "shed_", "locking_", "attempt_", "conflict_")


def get_rate(record: Record, *keys: str) -> float:
    """Return the sum of the counters `keys`, per second."""
    return float(sum(record["deltas"].get(key, 0) for key in keys) / record["deltas"]["time"])


def get_mean_ms(deltas: dict[str, float], metric: str, labels: str) -> float:
    """Return the mean of a histogram of seconds."""
    count = max(1, deltas.get(f"{metric}_count{{{labels}}}", 0))
    return 1000 * deltas.get(f"{metric}_sum{{{labels}}}", 0) / count


def get_latency_ms(record: Record, kind: str) -> float:
    """Return the mean time of one kind of transaction in a server."""
    return get_mean_ms(record["deltas"], "transaction_seconds", f'kind="{kind}"')


def get_busiest_thread(record: Record) -> float:
    """Return the cores that the busiest thread has used."""
    keys = (key for key in record["deltas"] if key.startswith("thread."))
    return max((get_rate(record, key) for key in keys), default=0)


MACHINE_FIGURES: dict[str, Callable[[Record], float]] = {
    "Cores computing": lambda record: get_rate(record, "process.user"),
    "Cores in its system calls": lambda record: get_rate(record, "process.system"),
    "Cores of the rest of the machine": lambda record: (
        get_rate(record, *BUSY_KEYS) - get_rate(record, *PROCESS_KEYS)
    ),
    "Cores taken by the hypervisor": lambda record: get_rate(record, "cpu.steal"),
    "Cores idle": lambda record: get_rate(record, "cpu.idle", "cpu.iowait"),
    "Cores of the busiest thread": get_busiest_thread,
    "TCP segments sent a second": lambda record: get_rate(record, "tcp.OutSegs"),
}
SERVER_FIGURES: dict[str, Callable[[Record], float]] = {
    "Socket writes a second": lambda record: get_rate(record, "socket_writes_total"),
    "MB sent a second": lambda record: get_rate(record, "sent_bytes_total") / 1e6,
    "Commits a second": lambda record: get_rate(record, "commits_total"),
    "Refusals a second": lambda record: get_rate(record, "shed_requests_total"),
    "A sync, ms": lambda record: (
        1000
        * get_rate(record, "disk_sync_seconds_total")
        / max(1, get_rate(record, "disk_syncs_total"))
    ),
    "Mean checkout, ms": lambda record: get_latency_ms(record, "multi_partition"),
    "Mean write, ms": lambda record: get_latency_ms(record, "write"),
    "Mean read, ms": lambda record: get_latency_ms(record, "read"),
}


def format_value(value: object) -> str:
    """Format a cell, with about three digits for a number."""
    if not isinstance(value, float):
        return str(value)
    return f"{value:,.{0 if abs(value) >= 10 else 1 if abs(value) >= 3 else 2}f}"


def print_table(header: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    """Print a Markdown table, and an empty line."""
    header = list(header)
    for cells in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(format_value, cells)), "|")
    print()


def compute_spread(values: Iterable[float]) -> list[float]:
    """Return the median, the 90th percentile and the maximum."""
    ordered = sorted(map(float, values))
    return [ordered[min(len(ordered) - 1, int(len(ordered) * share))] for share in (0.5, 0.9, 1)]


def merge_results(records: list[Record]) -> Record:
    """Return the report of `stampede bench merge`, from the program that wrote the results."""
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"{index}.json") for index in range(len(records))]
        for path, record in zip(paths, records, strict=True):
            path.write_text(record["result"])
        command = [records[0]["binary"], "bench", "merge", "--json", *paths]
        result = subprocess.run(command, capture_output=True, text=True)
    return dict(json.loads(result.stdout)) if result.stdout else {"error": result.stderr}


def print_requests(generators: list[Record], audits: list[Record]) -> None:
    """Print what the clients of one step have seen, and what the audits have found of it."""
    report = merge_results(generators + audits)
    if "error" in report:
        return print(report["error"])
    sent_count = report["committed_per_s"] / max(1e-9, 1 - report["failed_fraction"])
    print(
        f"{len(generators)} generators committed {report['committed_per_s']:,} tx/s, and sent"
        f" {sent_count / report['offered_per_s']:.2%} of the rate."
        f" {report['failed_fraction']:.3%} failed: {report['errors']}."
        f" The longest commit gap was {report.get('max_commit_gap_ms')} ms, the feed lag p99"
        f" {(report.get('feed_lag_ms') or {}).get('p99')} ms, and the generators' lag p99"
        f" {report['generator_lag_ms']['p99']} ms."
        f" Audit: {AUDIT_RESULTS[report.get('audit_passed')]}.",
        *report.get("audit_violations") or [],
        end="\n\n",
    )
    print_table(
        ("Request", "p50, ms", "p99, ms", "p99.9, ms"),
        (
            (kind, *(float(latency[name]) for name in ("p50", "p99", "p999")))
            for kind, latency in report["latency_ms"].items()
        ),
    )


def print_stages(servers: list[Record]) -> None:
    """Print the mean time of each stage over all servers, and the rates of their events."""
    total: Counter[str] = Counter()
    for record in servers:
        total.update(record["deltas"])
    deltas = {key: float(value) for key, value in total.items()}
    stages = dict.fromkeys(re.findall(r'stage="(\w+)"', " ".join(servers[0]["gauges"])))
    labels = [[f'kind="{kind}",stage="{stage}"' for stage in stages] for kind in KINDS]
    print_table(
        ("Mean time in the servers, ms", *stages),
        (
            (kind, *(get_mean_ms(deltas, "transaction_stage_seconds", label) for label in row))
            for kind, row in zip(KINDS, labels, strict=True)
        ),
    )
    duration_s = deltas["time"] / len(servers)
    events = (
        re.sub(r'events_total|_total|event=|cause=|[}"]', "", key).replace("{", " ").strip()
        + f" {format_value(count / duration_s)}"
        for key, count in total.most_common()
        if key.startswith(COUNTED_PREFIXES)
    )
    print(f"Each second, over all servers: {', '.join(events)}.\n")


def print_machines(role: str, records: dict[str, Record], has_metrics: bool) -> None:
    """Print the spread of each figure, and with metrics, the slowest and the busiest server."""
    figures = MACHINE_FIGURES | (SERVER_FIGURES if has_metrics else {})
    outliers = {
        label: max(records.values(), key=SERVER_FIGURES[figure])
        for label, figure in (("Slowest", "Mean write, ms"), ("Busiest", "Commits a second"))
        if has_metrics
    }
    print_table(
        (role, "Median", "90%", "Highest", *outliers),
        (
            (name, *compute_spread(map(get, records.values())), *map(get, outliers.values()))
            for name, get in figures.items()
        ),
    )


def print_step(records: dict[str, Record], audits: list[Record]) -> None:
    """Print the tables of one step."""
    step = next(iter(records.values()))["step"]
    print(f"`{step['scenario']}` at {step['rate']} tx/s for {step['duration_s']} s", *step["flags"])
    print()
    servers = {name: record for name, record in records.items() if record["is_server"]}
    generators = {name: record for name, record in records.items() if record.get("stdout")}
    if step["scenario"] == "bare" and generators:
        lines = [json.loads(record["stdout"]) for record in generators.values()]
        medians = (statistics.median(line[key] for line in lines) for key in ("p50_ms", "p99_ms"))
        print_table(("Median generator", "p50, ms", "p99, ms"), [("checkout", *medians)])
    elif results := [record for record in generators.values() if "result" in record]:
        print_requests(results, audits)
    if servers and step["scenario"] != "bare":
        print_stages(list(servers.values()))
    if servers:
        print_machines("Server", servers, has_metrics=step["scenario"] != "bare")
    if generators:
        print_machines("Generator", generators, has_metrics=False)


def print_cluster(groups: dict[str, dict[str, Record]]) -> None:
    """Print the phases of one cluster, and then its steps."""
    rows = (
        (phase, *compute_spread(record["duration_s"] for record in groups[phase].values()))
        for phase in PHASES
        if phase in groups
    )
    print_table(("Phase", "Half of the machines, s", "90%", "Last"), rows)
    audits = [record for record in groups.get("audit", {}).values() if "result" in record]
    for name, step_records in groups.items():
        if name not in PHASES:
            print(f"### {name}\n")
            print_step(step_records, audits)


def main() -> None:
    """Print every cluster in the order of its measurement."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds each machine's output directory")
    parser.add_argument("labels", nargs="*", help="the clusters to print; all by default")
    options = parser.parse_args()
    paths = options.directory.glob("*/*.json.gz")
    records = [(path, json.loads(gzip.decompress(path.read_bytes()))) for path in paths]
    clusters: dict[str, dict[str, dict[str, Record]]] = defaultdict(lambda: defaultdict(dict))
    for path, record in sorted(records, key=lambda item: item[1]["end_time"]):
        label, name = path.name.removesuffix(".json.gz").rsplit(".", 1)
        clusters[label][name][path.parent.name] = record
    for label in options.labels or clusters:
        print(f"## {label}\n")
        print_cluster(clusters[label])


if __name__ == "__main__":
    main()
