"""Times a checkout through each client, and prints the table of docs/performance.md.

Run `scripts/install-drivers DIRECTORY` first, and pass that as $STAMPEDE_DRIVERS.
"""

import json
import os
import statistics
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

from harness import BINARY, DRIVER_COMMANDS, Driver, run_driver, run_local_cluster

TASK_COUNTS = [1, 512]
RUN_COUNT = int(os.environ.get("RUN_COUNT", "3"))
WARM_UP_S, DURATION_S = 2, 3


def read_cpu_time_s(process_id: int) -> float:
    """Return the user and system time of all threads of a process."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def time_batch(driver: Driver, checkouts_per_task: int) -> float:
    """Return the seconds that one task takes for one checkout."""
    start_time = time.monotonic()
    driver.send_line(checkouts_per_task)
    driver.expect_line("ready")
    return (time.monotonic() - start_time) / checkouts_per_task


def measure_client(addresses: str, language: str, task_count: int) -> tuple[float, float]:
    """Return the checkouts per second, and the client's CPU microseconds for each."""
    table = uuid.uuid4().hex
    stock = [
        {"table": table, "key": f"sku-{index}", "row": {"available": 10**9}} for index in range(100)
    ]
    subprocess.run(
        [BINARY, "import", "-", "--cluster", addresses],
        input="\n".join(map(json.dumps, stock)).encode(),
        capture_output=True,
        check=True,
    )
    arguments = ["run_checkouts", table, str(task_count), "5000"]
    with run_driver(language, arguments, {"STAMPEDE_CLUSTER": addresses}) as driver:
        driver.expect_line("ready")
        time_batch(driver, 1)
        latency_s = time_batch(driver, 1 + int(WARM_UP_S / time_batch(driver, 30)))
        checkout_count, start_cpu_s = (
            1 + int(DURATION_S / latency_s),
            read_cpu_time_s(driver.process.pid),
        )
        latency_s = time_batch(driver, checkout_count)
        cpu_s = read_cpu_time_s(driver.process.pid) - start_cpu_s
    return task_count / latency_s, 1e6 * cpu_s / (task_count * checkout_count)


def format_samples(samples: tuple[float, ...]) -> str:
    """Return the median and the range."""
    return f"{statistics.median(samples):,.1f} ({min(samples):,.1f} to {max(samples):,.1f})"


def main() -> None:
    """Run the clients in turn against one cluster."""
    runs: dict[tuple[int, str], list[tuple[float, float]]] = {
        (task_count, language): [] for task_count in TASK_COUNTS for language in DRIVER_COMMANDS
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        run_local_cluster(Path(directory), "--workers=2") as addresses,
    ):
        for task_count, language in RUN_COUNT * list(runs):
            runs[task_count, language].append(measure_client(addresses, language, task_count))
    print("| Client | In flight | Checkouts a second | CPU per checkout (us) |\n|---|---|---|---|")
    for (task_count, language), samples in runs.items():
        rates, cpu_times = map(format_samples, zip(*samples, strict=True))
        print(f"| {language} | {task_count} | {rates} | {cpu_times} |")


if __name__ == "__main__":
    main()
