"""Reads the rows of the shop from a cluster, and from a continuous backup that is often killed."""

import contextlib
import datetime
import json
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.interfaces import Cluster
from audit.local_cluster import wait_until
from audit.record import Fault, Observation
from audit.shop import model
from audit.shop.model import ShopState

TABLE_FLAGS = [f"--table={table}" for table in model.TABLES]
MAX_FOLLOWER_LIFETIME = 10.0
EXPORT_COUNT = 8
MAX_TIME_AFTER_FAULT = 3.0
READABLE_BACKUP_PROMISE = "a continuous backup can be read at each time that it holds"


def export_state(cluster: Cluster, source: str, start_time: float) -> ShopState:
    """Return the present rows."""
    result = cluster.run_command("export", *TABLE_FLAGS)
    result.check_returncode()
    return _parse_state(source, start_time, result.stdout)


def export_final_state(cluster: Cluster) -> ShopState:
    """Return the rows of a cluster without clients, once every hold has expired."""
    wait_until(lambda: not export_state(cluster, "final", 0).holds, "every hold has expired")
    return export_state(cluster, "final", time.time())


@contextlib.contextmanager
def follow_cluster(cluster: Cluster, location: Path) -> Iterator[None]:
    """Run `backup --follow` into `location`, and kill and restart it at random times."""
    arguments = "backup", "--follow", f"--output={location}", "--base-interval=20s"
    is_stopped = threading.Event()

    def restart_followers() -> None:
        while not is_stopped.wait(random.random()):
            with contextlib.suppress(subprocess.TimeoutExpired):
                lifetime = random.uniform(0, MAX_FOLLOWER_LIFETIME)
                result = cluster.run_command(*arguments, timeout=lifetime)
                print(f"          the continuous backup failed: {result.stderr[-300:]}", flush=True)

    with ThreadPoolExecutor(1) as executor:
        followers = executor.submit(restart_followers)
        try:
            yield
        finally:
            is_stopped.set()
        followers.result()


def export_past_states(
    binary: Path, location: Path, faults: list[Fault], rng: random.Random
) -> Iterator[ShopState | Observation]:
    """Yield the rows at times shortly after `faults`. The servers must use this machine's clock."""
    for fault in rng.choices(faults, k=EXPORT_COUNT) if faults else []:
        cut_time = fault.start_time + rng.uniform(0, MAX_TIME_AFTER_FAULT)
        yield from export_past_state(binary, location, cut_time)


def export_past_state(
    binary: Path, location: Path, cut_time: float
) -> list[ShopState | Observation]:
    """Return the rows at `cut_time` and whether the export failed, unless it lacks that time."""
    date = datetime.datetime.fromtimestamp(cut_time, datetime.UTC)
    command = [str(binary), "export", f"--input={location}", *TABLE_FLAGS]
    command += [f"--as-of={date.isoformat(timespec='microseconds')}"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if "the backup lacks the time" in result.stderr:
        print(f"          {result.stderr.strip()}", flush=True)
        return []
    if result.returncode != 0:
        return [Observation(READABLE_BACKUP_PROMISE, result.stderr.strip())]
    state = _parse_state("continuous backup", date.timestamp(), result.stdout)
    state.cut_time_us = int(date.timestamp()) * 1_000_000 + date.microsecond
    return [state, Observation(READABLE_BACKUP_PROMISE, None)]


def _parse_state(source: str, start_time: float, text: str) -> ShopState:
    return model.decode_state(source, start_time, list(map(json.loads, text.splitlines())))
