#!/usr/bin/env python3
"""Runs the named loads of docs/performance.md once each, and prints one line for each.

bench/measure_targets.py sale sale=125000 kill-production

`NAME=RATE` replaces the load's rate. STAMPEDE_BINARY selects another build.
"""

import argparse
import json
import subprocess
from typing import Any

from sale_benchmark import EXECUTABLE

SALE = "production-sale --workers 2"
PIPELINED_SALE = f"{SALE} --clients 8"
SMALL_TABLES = "--stock-rows 100000 --shoppers 100000"
FLASH_FAILOVER = "failover --workers 2 --duration 6"
PRODUCTION_FAILOVER = f"{FLASH_FAILOVER} --mix production"
FLASH_START = f"sale-start {SMALL_TABLES} --duration 4"
PRODUCTION_START = f"{FLASH_START} --mix production"
MANY_CLIENTS = "flash-sale --clients 2000 --threads 12 --warm-up 3 --duration 3"
TWENTY_CORES = "--servers 4 --workers 5 --send-interval-us 1000"
TWENTY_ITEMS = (
    "--checkouts-only --rows-per-checkout 20 --workers 2 --duration 2 "
    "--shoppers 200000 --stock-rows 300000"
)

# The arguments of `stampede bench`, and the rate.
LOADS = {
    "sale": (f"{SALE} --duration 60", 130_000),
    "short-sale": (f"{SALE} --duration 5", 150_000),
    "pipelined-sale": (f"{PIPELINED_SALE} --duration 60", 200_000),
    "distant-sale": (f"{SALE} --duration 5 --round-trip-us 1000", 91_000),
    "saturated-sale": (f"{PIPELINED_SALE} --duration 3", 500_000),
    "without-stock-feed": (f"{PIPELINED_SALE} --duration 3 --without stock-feed", 500_000),
    "without-expiry": (f"{PIPELINED_SALE} --duration 3 --without expiry", 500_000),
    "saturated-flash": ("flash-sale --workers 2 --duration 4", 1_200_000),
    "memory-flash": (f"flash-sale {TWENTY_CORES} --durability memory --duration 5", 1_900_000),
    "many-clients": (f"{MANY_CLIENTS} --workers 6", 400_000),
    "proxied-clients": (f"{MANY_CLIENTS} --workers 4 --proxies 6", 400_000),
    "saturated-http": ("flash-sale --checkouts-only --http --workers 6 --duration 3", 250_000),
    "hot-reads": ("hot-reads --workers 2 --duration 3", 37_000),
    "one-row": (
        f"hot-rows {TWENTY_CORES} --hot-row-count 1 --rows-per-checkout 1 --checkouts-only "
        "--mix production --clients 8 --duration 3 "
        "--without baskets,cart-views,tls,expiry,price-check,order-feed",
        80_000,
    ),
    "interactive": ("hot-rows --style interactive --duration 3", 25_000),
    "plain-basket": (f"flash-sale {TWENTY_ITEMS}", 50_000),
    "held-basket": (f"order-lifecycle {TWENTY_ITEMS} --hold-ms 3200", 24_000),
    "overload": ("overload --workers 2 --mix production --duration 3", 300_000),
    "start-production": (PRODUCTION_START, 117_000),
    "start-production-no-copy": (f"{PRODUCTION_START} --variant no-copy", 117_000),
    "start-flash": (FLASH_START, 360_000),
    "start-flash-no-copy": (f"{FLASH_START} --variant no-copy", 360_000),
    "kill-production": (f"{PRODUCTION_FAILOVER} --fault kill", 64_000),
    "pause-production": (f"{PRODUCTION_FAILOVER} --fault pause", 64_000),
    "kill-flash": (f"{FLASH_FAILOVER} --fault kill", 224_000),
    "pause-flash": (f"{FLASH_FAILOVER} --fault pause", 224_000),
    "kill-during-migration": (f"{FLASH_FAILOVER} --fault kill --during-migration", 224_000),
    "migration": (f"migration {SMALL_TABLES} --moves 1", 30_000),
    "rolling-restart": ("rolling-restart --mix production --workers 2", 65_000),
    "restart": ("restart --workers 4 --duration 3 --data-gb 2", 400_000),
    "checkpoints": ("checkpoints --mix production --clients 8 --workers 4 --data-gb 5", 150_000),
}
SCENARIO_FIGURES = [
    "recovery_ms",
    "rebalance_ms",
    "failover_gap_ms",
    "settle_ms",
    "in_flight_at_fault",
    "migration_ms",
    "cutover_ms",
    "overload_goodput_fraction",
    "restart_ms_per_gb",
    "max_checkout_p99_ms",
    "peak_disk_ratio",
    "stop_gap_ms_by_server",
    "start_gap_ms_by_server",
    "proxy_cores",
]


def format_report(report: dict[str, Any]) -> str:
    """Return the main figures of a report of `stampede bench --json`."""
    latencies = report["latency_ms"]
    read_p99s = [
        latencies[name]["p99"] for name in ("read_stock", "view_cart") if name in latencies
    ]
    figures = {
        "committed": report["committed_per_s"],
        "p99": latencies.get("checkout", {}).get("p99"),
        "read": max(read_p99s, default=None),
        "lag": (report.get("feed_lag_ms") or {}).get("p99"),
        "cpu": report["server_cpu_us_per_transaction"],
    }
    words = [f"{name} {value:.1f}" for name, value in figures.items() if value is not None]
    words.append(f"failed {report['failed_fraction']:.3%}")
    words += [f"{name} {report[name]}" for name in SCENARIO_FIGURES if name in report]
    words.append("void" if report["void"] else "within" if report["within_bound"] else "outside")
    return " ".join(words)


def measure_load(name: str, rate: str) -> str:
    """Run one load, at its own rate if `rate` is empty. A failed audit is an error."""
    arguments, default_rate = LOADS[name]
    rate = rate or str(default_rate)
    command = [EXECUTABLE, "bench", *arguments.split(), "--rate", rate, "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        return f"{name}={rate}: ERROR {result.stderr.strip()[-200:]}"
    return f"{name}={rate}: {format_report(json.loads(result.stdout))}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Names: {', '.join(LOADS)}")
    parser.add_argument("loads", nargs="+", metavar="NAME[=RATE]")
    loads = [load.partition("=")[::2] for load in parser.parse_args().loads]
    if unknown_names := [name for name, _ in loads if name not in LOADS]:
        parser.error(f"unknown loads: {', '.join(unknown_names)}")
    for name, rate in loads:
        print(measure_load(name, rate), flush=True)
