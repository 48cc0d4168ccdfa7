"""Runs `bench production-sale`, for the scripts that measure another process beside it."""

import contextlib
import json
import os
import re
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

EXECUTABLE = os.environ.get(
    "STAMPEDE_BINARY", str(Path(__file__).parent.parent / "target/release/stampede")
)
SAMPLE_INTERVAL_S = 0.05


@dataclass(frozen=True)
class Cluster:
    """The addresses and the credentials of a cluster with TLS."""

    seeds: str
    credentials_directory: str

    def build_arguments(self, address_flag: str = "--cluster", prefix: str = "--") -> list[str]:
        """Return the arguments that connect a command as the administrator."""
        return [
            *(address_flag, self.seeds),
            *(f"{prefix}ca-file", f"{self.credentials_directory}/ca.pem"),
            *(f"{prefix}token-file", f"{self.credentials_directory}/admin.token"),
        ]


def split_cpus(*counts: int) -> list[list[int]]:
    """Return the first CPUs for the benchmark, and then one list of the last ones for each count.

    If there are too few, all lists hold all CPUs.
    """
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 2 * sum(counts):
        print(f"warning: {len(cpus)} CPUs are too few for a valid result", file=sys.stderr)
        return [cpus] * (len(counts) + 1)
    return [cpus, *([cpus.pop() for _ in range(count)] for count in counts)]


@contextlib.contextmanager
def start_process(
    cpus: Sequence[int], *command: str, **options: Any
) -> Iterator[subprocess.Popen[str]]:
    """Run `command` on `cpus`, until it exits or the context ends."""
    cpu_list = ",".join(map(str, cpus))
    with subprocess.Popen(["taskset", "-c", cpu_list, *command], text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_cpu_time_s(process_id: int) -> float:
    """Return the CPU time of all threads of a running process."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def create_metrics_reader(url: str, cluster: Cluster | None = None) -> Callable[[str], float]:
    """Return a function that fetches one metric from `url`, with the credentials of `cluster`."""
    handlers, request = [ProxyHandler({})], Request(url)
    if cluster:
        directory = Path(cluster.credentials_directory)
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.check_hostname = False
        handlers.append(HTTPSHandler(context=context))
        token = (directory / "read-only.token").read_text().strip()
        request.add_header("Authorization", f"Bearer {token}")
    opener = build_opener(*handlers)

    def fetch_metric(name: str) -> float:
        with opener.open(request) as response:
            return float(re.findall(rf"(?m)^{name} (\S+)", response.read().decode())[0])

    return fetch_metric


def format_percentiles(samples_s: Sequence[float]) -> str:
    """Return the median, the p99 and the maximum of `samples_s`."""
    ordered = sorted(samples_s)
    p50, p99 = (ordered[len(ordered) * percent // 100] for percent in (50, 99))
    return f"p50 {p50:.2f} s, p99 {p99:.2f} s, max {ordered[-1]:.2f} s"


def format_report(report: dict[str, Any]) -> str:
    """Return the main figures of the benchmark's `report`."""
    return (
        f"{report['committed_per_s']:.0f} tx/s, "
        f"checkout p99 {report['latency_ms']['checkout']['p99']:.1f} ms, "
        f"{report['server_cpu_us_per_transaction']:.1f} us CPU, "
        f"{report['failed_fraction']:.3%} failed" + (", void" if report["void"] else "")
    )


@dataclass(frozen=True)
class SaleBenchmark:
    """A running benchmark with its own cluster."""

    process: subprocess.Popen[str]
    warm_up_s: float
    duration_s: float

    def wait_for_cluster(self) -> Cluster:
        """Return the benchmark's cluster once it serves."""
        while self.process.poll() is None:
            if cluster := self._find_cluster():
                command = [EXECUTABLE, "scan", "none", "none", *cluster.build_arguments()]
                if subprocess.run(command, capture_output=True, check=False).returncode == 0:
                    return cluster
            time.sleep(SAMPLE_INTERVAL_S)
        sys.exit(f"the benchmark exited before its cluster was ready: {self.process.stderr.read()}")

    def wait_for_measurement(self) -> None:
        """Wait until the data set is loaded and the warm-up has ended."""
        for line in self.process.stderr:
            if line.startswith("loaded the data set"):
                return time.sleep(self.warm_up_s)
            print(line, end="", file=sys.stderr)
        sys.exit("the benchmark exited before its data set was loaded")

    def collect_samples(self, fetch_sample: Callable[[], float]) -> list[float]:
        """Call `fetch_sample` periodically for the duration of the measurement."""
        deadline, samples = time.monotonic() + self.duration_s, []
        while time.monotonic() < deadline:
            samples.append(fetch_sample())
            time.sleep(SAMPLE_INTERVAL_S)
        return samples

    def wait_for_report(self) -> dict[str, Any]:
        """Return the report. Exit if the benchmark or its audit has failed."""
        output, errors = self.process.communicate()
        if self.process.returncode != 0:
            sys.exit(f"the benchmark exited with {self.process.returncode}: {errors}{output}")
        return json.loads(output)

    def _find_cluster(self) -> Cluster | None:
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            for child_id in path.read_text().split():
                command = Path(f"/proc/{child_id}/cmdline").read_text()
                flags = dict(re.findall(r"--([\w-]+)[\0=]([^\0]+)", command))
                if "credentials" in flags:
                    return Cluster(flags["seeds"], flags["credentials"])
        return None


@contextlib.contextmanager
def start_benchmark(
    cpus: Sequence[int], warm_up_s: float, duration_s: float, arguments: Sequence[str]
) -> Iterator[SaleBenchmark]:
    """Run the benchmark with `arguments`. It pins its servers and generator apart within `cpus`."""
    command = [EXECUTABLE, "bench", "production-sale", "--json", *arguments]
    command += ["--duration", str(duration_s), "--warm-up", str(warm_up_s)]
    with start_process(cpus, *command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        yield SaleBenchmark(process, warm_up_s, duration_s)
