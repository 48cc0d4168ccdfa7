"""Operator commands that are killed and repeated, and the checks of what they leave."""

import json
import random
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import stampede

from audit import state
from audit.faults import Injector
from audit.interfaces import Cluster, retry_request
from audit.local_cluster import wait_until
from audit.record import Json, Observation

FIRST_TIMEOUT = 0.02
MAX_TIMEOUT = 300
IMPORTED_ROW_COUNT = 5000


def run_with_interruptions(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    """Kill a command after increasing timeouts, and repeat it until it exits by itself."""
    return run_and_count_kills(cluster, *arguments)[0]


def run_and_count_kills(
    cluster: Cluster, *arguments: str
) -> tuple[subprocess.CompletedProcess[str], int]:
    """Like `run_with_interruptions`, but also return the number of attempts that were killed."""
    timeout, kill_count = FIRST_TIMEOUT, 0
    while timeout < MAX_TIMEOUT:
        try:
            result = cluster.run_command(*arguments, timeout=timeout)
        except subprocess.TimeoutExpired:
            timeout *= 1.5
            kill_count += 1
            continue
        if result.returncode != 0:
            print(f"          {arguments[0]} failed: {result.stderr.strip()[-300:]}", flush=True)
        return result, kill_count
    raise TimeoutError(f"the command {arguments} took over {MAX_TIMEOUT} s")


def complete_command(cluster: Cluster, *arguments: str) -> str:
    """Run a command with interruptions, again after each failure. Return its standard output."""
    outputs = []

    def try_command() -> bool:
        result = run_with_interruptions(cluster, *arguments)
        outputs.append(result.stdout)
        return result.returncode == 0

    wait_until(try_command, f"the command {arguments} succeeds")
    return outputs[-1]


def repeat_migrations(injector: Injector) -> None:
    """Race two moves of a partition in use with a cancellation. Expect a later move to arrive."""
    cluster, key = injector.cluster, injector.draw_active_key(injector.rng)
    index = str(retry_request(lambda: cluster.get_json(f"/v1/locate?key={key}"))["partition"])
    run_migration = partial(run_with_interruptions, cluster, "migrate", index)
    target_ids = injector.rng.choices(cluster.get_server_ids(), k=2)
    flags = [*(f"--to={target_id}" for target_id in target_ids), "--cancel"]
    with ThreadPoolExecutor(len(flags)) as executor:
        list(executor.map(run_migration, flags))

    def try_migration() -> bool:
        target_id = injector.rng.choice(cluster.get_server_ids())
        result = run_migration(f"--to={target_id}")
        if result.returncode == 0:
            placement = json.loads(result.stdout)
            is_kept = placement["primary"] == target_id
            violation = None if is_kept else f"the move to server {target_id} reported {placement}"
            injector.recorder.write_event(Observation("a repeated migration completes", violation))
        return result.returncode == 0

    wait_until(try_migration, f"a move of partition {index} succeeds")


def repeat_backup(injector: Injector) -> None:
    """Kill and repeat a backup until its file exists. The restore checks that it is complete."""
    path = injector.directory / f"{time.time()}.backup"

    def try_backup() -> bool:
        run_with_interruptions(injector.cluster, "backup", f"--output={path}")
        return path.exists()

    wait_until(try_backup, f"{path} exists")
    names = [file.name for file in injector.directory.glob("*.partial") if file.stat().st_size]
    violation = f"{names} remain" if names else None
    injector.recorder.write_event(
        Observation("a repeated backup frees the space of killed ones", violation)
    )


def repeat_export(injector: Injector) -> None:
    """Kill and repeat an export of the workload's tables. Its rows are checked like a backup."""
    start_time = time.time()
    tables = [f"--table={table}" for table in state.TABLES]
    rows = _parse_lines(complete_command(injector.cluster, "export", *tables))
    injector.recorder.write_event(state.decode_export(rows, start_time))


def repeat_import_and_archive(injector: Injector) -> None:
    """Import, scan and archive a new table, with interruptions, while a client updates its rows."""
    cluster, table = injector.cluster, f"imported-{time.time()}"
    keys = [str(index) for index in range(IMPORTED_ROW_COUNT)]
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        input_path, output_directory = Path(directory, "rows.jsonl"), Path(directory, "archive")
        lines = (json.dumps({"table": table, "key": key, "row": {"count": 0}}) for key in keys)
        input_path.write_text("\n".join(lines))
        complete_command(cluster, "import", "--keep-keys", str(input_path))
        rows = _parse_lines(complete_command(cluster, "scan-table", table))
        is_exact = Counter(row["key"] for row in rows) == Counter(keys)
        violation = None if is_exact else f"the scan of {table} returned {len(rows)} rows"
        injector.recorder.write_event(Observation("a scan has each imported row once", violation))

        flags = ['--if={"exists": true}', f"--output-directory={output_directory}"]
        archive = executor.submit(complete_command, cluster, "archive", table, *flags)
        expected_counts = dict.fromkeys(keys, 0)
        with retry_request(lambda: stampede.Client(cluster.addresses)) as client:
            rng = random.Random(injector.rng.random())
            while not archive.done():
                key = rng.choice(keys)
                expected_counts[key] += _increment_row(client, table, key)
        archive.result()
        texts = [path.read_text() for path in sorted(output_directory.glob("*.jsonl"))]
    texts.append(complete_command(cluster, "scan-table", table))
    counts = {row["key"]: row["row"]["count"] for text in texts for row in _parse_lines(text)}
    differences = sorted(counts.items() ^ expected_counts.items())[:20]
    violation = f"the rows of {table} differ in {differences}" if differences else None
    injector.recorder.write_event(Observation("a repeated archive loses no update", violation))


def _increment_row(client: stampede.Client, table: str, key: str) -> int:
    """Increment a row unless it has been deleted, and return the amount that was added."""
    transaction = stampede.Transaction()
    transaction.update(table, key, add={"count": 1}, conditions=[{"exists": True}])
    try:
        client.execute(transaction, until_settled=True, timeout=MAX_TIMEOUT)
    except stampede.ConditionFailedError:
        return 0
    return 1


def _parse_lines(text: str) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]
