"""Faults of the processes that copy the cluster: those of a standby and of a continuous backup."""

import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import stampede

from audit import large_rows
from audit.faults import LARGE_ROW_BYTES, LARGE_ROW_COUNT, Injector
from audit.interfaces import Cluster, retry_request
from audit.local_cluster import run_local_cluster, wait_until, wait_until_healthy
from audit.shop.states import export_past_state, export_state

BACKLOG_BYTES = 320 << 20
"""More than the 256 MiB of one manifest, so that the backup must wait for its output."""
WRITER_COUNT = 64
OUTPUT_DELAY = "3s"
# These system calls give a stored object its name.
PUBLISHING_CALLS = "link,linkat,renameat2"


def promote_standby(injector: Injector) -> None:
    """Kill the following process of a new standby under load, promote it, and record its rows."""
    cluster, directory = injector.cluster, injector.directory / f"{time.time()}.standby"
    partition_count = len(retry_request(lambda: cluster.get_json("/v1/cluster"))["partitions"])
    arguments = [f"--partitions={partition_count}"]
    with run_local_cluster(cluster.binary, directory, arguments) as (standby, _):

        def is_following() -> bool:
            result = standby.run_command("standby", "status")
            return result.returncode == 0 and json.loads(result.stdout)["state"] == "following"

        wait_until_healthy(standby)
        start_time = time.time()
        with (
            large_rows.run_transfers(injector),
            _run_process(standby, "standby", f"--source={','.join(cluster.addresses)}"),
        ):
            wait_until(is_following, "the standby has a cut")
            time.sleep(injector.rng.uniform(0.5, 1))
        # The source keeps running, and no client knows the standby.
        standby.run_command("standby", "promote", "--force").check_returncode()
        injector.recorder.write_event(export_state(standby, "promoted", start_time))
        injector.recorder.write_event(large_rows.observe_totals(standby, "promoted"))


def restart_slow_backup(injector: Injector) -> None:
    """Kill a continuous backup that stores a backlog slowly, resume it, and record its rows."""
    cluster, location = injector.cluster, injector.directory / f"{time.time()}.slow-backup"
    arguments = "backup", "--follow", f"--output={location}"

    def list_manifests() -> set[Path]:
        return {path for path in location.glob("*/manifests/*") if "#" not in path.name}

    def record_present_state() -> None:
        cut_time = time.time()

        def try_export() -> bool:
            time.sleep(1)
            events = export_past_state(cluster.binary, location, cut_time)
            for event in events:
                injector.recorder.write_event(event)
            return bool(events)

        wait_until(try_export, f"{location} holds the time {cut_time}")

    with _run_process(cluster, *arguments):
        wait_until(lambda: _has_cut(cluster, location), f"{location} has a cut")
    _write_backlog(injector)
    old_manifests = list_manifests()
    wrapper = ["strace", "--daemonize", "--follow-forks", "--seccomp-bpf", f"--output={os.devnull}"]
    wrapper += [f"--trace={PUBLISHING_CALLS}"]
    wrapper += [f"--inject={PUBLISHING_CALLS}:delay_enter={OUTPUT_DELAY}"]
    with _run_process(cluster, *arguments, wrapper=wrapper):
        # The second manifest fills while the first is being stored.
        wait_until(lambda: len(list_manifests() - old_manifests) >= 2, "two manifests are stored")
    with _run_process(cluster, *arguments):
        record_present_state()
    shutil.rmtree(location)


def _has_cut(cluster: Cluster, location: Path) -> bool:
    command = [str(cluster.binary), "restore", "--verify-only", f"--input={location}"]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def _write_backlog(injector: Injector) -> None:
    row = {"padding": injector.rng.randbytes(LARGE_ROW_BYTES)}
    with (
        stampede.Client(injector.cluster.addresses) as client,
        ThreadPoolExecutor(WRITER_COUNT) as executor,
    ):

        def write_row(index: int) -> None:
            write = stampede.Transaction().put("padding", str(index % LARGE_ROW_COUNT), row=row)
            retry_request(lambda: client.execute(write))

        list(executor.map(write_row, range(BACKLOG_BYTES // LARGE_ROW_BYTES)))


@contextlib.contextmanager
def _run_process(cluster: Cluster, *arguments: str, wrapper: Sequence[str] = ()) -> Iterator[None]:
    """Run a command against `cluster`, and kill it at the end."""
    command = [*wrapper, str(cluster.binary), *arguments, "--cluster", ",".join(cluster.addresses)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()
