"""The command line of the audit. It exits with 1 if a promise was violated."""

import argparse
import dataclasses
import random
import sys
import tempfile
from pathlib import Path

from audit.checks import check_record
from audit.interfaces import Cluster
from audit.local_cluster import run_local_cluster
from audit.network import congest_network, enter_network_namespace, mark_connections
from audit.record import FORCED_RECOVERY, load_record
from audit.run import RunOptions, record_run
from audit.schedule import FAULT_KINDS


def parse_arguments() -> argparse.Namespace:
    """Parse `sys.argv`, and select the faults that apply to the cluster."""
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=Path("target/release/stampede"), help="the stampede binary")
    add("--old-binary", type=Path, help="start with this release, and upgrade after a crash")
    add("--output", type=Path, help="a new directory for the record (default: a temporary one)")
    add("--check", type=Path, metavar="DIRECTORY", help="only check the record of an earlier run")
    add("--duration", type=float, default=150, help="minimum seconds of load (default: 150)")
    add("--seed", type=int, default=random.randrange(1_000_000), help="draws requests and faults")
    add("--faults", nargs="*", choices=FAULT_KINDS, help=f"default: all but {FORCED_RECOVERY}")
    add("--network-faults", action="store_true", help="also drop packets; needs root and nft")
    add("--slow-network", action="store_true", help="make all packets queue; needs root and tc")
    add("--background-rate", type=int, default=0, help="tx/s of a concurrent flash sale")
    add("--continuous-backup", action="store_true", help="also export past times from a backup")
    add("--processes", type=int, default=2, help="client processes (default: 2)")
    add("--sessions", type=int, default=16, help="threads of each client process (default: 16)")
    add("--skip-adya", action="store_true", help="omit the search for dependency cycles")
    add("--servers", type=int, default=5, help="servers of the local cluster (default: 5)")
    add("--workers", type=int, default=2, help="workers of each local server (default: 2)")
    add("--partitions", type=int, default=4096, help="of the local cluster (default: 4096)")
    add("--durability", choices=["disk", "memory"], default="disk", help="of the local servers")
    add("--cluster", nargs="+", metavar="ADDRESS", help="all servers of an empty, running cluster")
    add("--http", nargs="+", metavar="ADDRESS", help="the HTTP addresses of those servers")
    arguments = parser.parse_args()

    if bool(arguments.cluster) != bool(arguments.http):
        parser.error("--cluster and --http must be given together")
    needs_local_cluster = arguments.network_faults or arguments.slow_network or arguments.old_binary
    if arguments.cluster and needs_local_cluster:
        parser.error("--cluster excludes --network-faults, --slow-network and --old-binary")
    if arguments.continuous_backup and (arguments.cluster or arguments.old_binary):
        parser.error("--continuous-backup excludes --cluster and --old-binary")
    possible_names = [
        name
        for name, kind in FAULT_KINDS.items()
        if not (kind.needs_processes and arguments.cluster)
        and not (kind.needs_disks and arguments.durability == "memory")
        and (arguments.network_faults or not kind.needs_network)
        and arguments.servers >= kind.min_server_count
    ]
    if arguments.faults is None:
        arguments.faults = [name for name in possible_names if name != FORCED_RECOVERY]
    if not set(arguments.faults) <= set(possible_names):
        parser.error(f"with these arguments, --faults must be among {possible_names}")
    return arguments


def run_audit(arguments: argparse.Namespace) -> Path:
    """Record a run, and return the directory of its record."""
    if arguments.output:
        arguments.output.mkdir(parents=True)
    directory = Path(arguments.output or tempfile.mkdtemp(prefix="stampede-audit-")).resolve()
    print(f"seed {arguments.seed}, record in {directory}", flush=True)
    options = RunOptions(
        directory,
        arguments.duration,
        arguments.seed,
        arguments.faults,
        arguments.processes,
        arguments.sessions,
        arguments.background_rate,
        arguments.old_binary and arguments.old_binary.resolve(),
        arguments.continuous_backup,
    )
    binary = arguments.binary.resolve()
    if arguments.cluster:
        record_run(options, Cluster(binary, arguments.cluster, arguments.http), [])
        return directory
    flags = [
        f"--{name}={getattr(arguments, name)}"
        for name in ("servers", "workers", "partitions", "durability")
    ]
    if arguments.network_faults or arguments.slow_network:
        enter_network_namespace()
    if arguments.slow_network:
        congest_network()
    first_binary = options.old_binary or binary
    with run_local_cluster(first_binary, directory / "cluster", flags) as (cluster, servers):
        if arguments.network_faults:
            mark_connections(cluster, servers)
        record_run(options, dataclasses.replace(cluster, binary=binary), servers)
    return directory


def main() -> int:
    """Run the audit, print the report and return the exit code."""
    arguments = parse_arguments()
    directory = arguments.check or run_audit(arguments)
    history_path = None if arguments.skip_adya else directory / "history.json"
    report = check_record(load_record(directory), history_path)
    print(report.format_text())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
