"""Runs one phase of a measurement on this machine, and saves its record.

Every machine runs the same command, apart from --index. Finish each phase everywhere before the
next one. The machines below --server-count are servers, and the following ones generate the load.
"""

import argparse
import contextlib
import gzip
import json
import os
import shlex
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .counters import parse_metrics, read_machine_counters, read_process_counters

PORT, HTTP_PORT, MESSAGE_PORT = 7400, 7480, 7600
SEED_COUNT, ZONE_COUNT = 3, 3
WARM_UP_S = 3
START_TIMEOUT_S = 180
STEP_HELP = """NAME:SCENARIO:RATE:SECONDS[:FLAG...], with further flags of `stampede bench`.
The scenario `bare` runs --message-pattern instead, and `idle` runs nothing"""


@dataclass(frozen=True)
class Step:
    """One load, at `rate` transactions a second over all generators."""

    name: str
    scenario: str
    rate: str
    duration_s: int
    flags: list[str]

    @classmethod
    def parse_step(cls, text: str) -> "Step":
        """Parse the form that `STEP_HELP` describes."""
        name, scenario, rate, duration_s, *flags = text.split(":")
        return cls(name, scenario, rate, int(duration_s), flags)


class Machine:
    """The server or the generator on this machine."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.host = options.host_format.format(options.index)
        self.generator_index = options.index - options.server_count
        self.is_server = self.generator_index < 0
        self.process_id_path = options.work_directory / "process-id"
        self.result_path = options.work_directory / "result.json"

    def list_addresses(self, ports: Iterable[int]) -> str:
        """Return the addresses of the first servers, one for each of `ports`."""
        host_format = self.options.host_format
        return ",".join(f"{host_format.format(index)}:{port}" for index, port in enumerate(ports))

    def create_client_command(self, *arguments: str, server_count: int = SEED_COUNT) -> list[str]:
        """Return a command of the program that connects to the first `server_count` servers."""
        return [
            *(str(self.options.binary), *arguments),
            f"--cluster={self.list_addresses([PORT] * server_count)}",
            f"--ca-file={self.options.credentials / 'ca.pem'}",
            f"--token-file={self.options.credentials / 'admin.token'}",
        ]

    def create_bench_command(self, scenario: str, step: str, *flags: str) -> list[str]:
        """Return this generator's share of `step`. A later flag replaces an equal earlier one."""
        all_flags = [*shlex.split(self.options.bench_flags), *flags]
        return self.create_client_command(
            *("bench", scenario, f"--step={step}", "--json", f"--result={self.result_path}"),
            f"--generator-index={self.generator_index}",
            f"--generator-count={self.options.generator_count}",
            *{flag.partition("=")[0]: flag for flag in all_flags}.values(),
        )

    def fetch_page(self, path: str) -> str | None:
        """Return a page of the HTTP API of this server, or None after an error."""
        token = (self.options.credentials / "read-only.token").read_text().strip()
        context = ssl.create_default_context(cafile=self.options.credentials / "ca.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        opener.addheaders = [("Authorization", f"Bearer {token}")]
        try:
            with opener.open(f"https://{self.host}:{HTTP_PORT}{path}", timeout=2) as page:
                return str(page.read().decode())
        except OSError:
            return None

    def save_record(self, name: str, record: dict[str, Any]) -> None:
        """Write `record`, with the result file of the last command, for `bench.scale.report`."""
        record |= {"is_server": self.is_server, "binary": str(self.options.binary)}
        if self.result_path.exists():
            record["result"] = self.result_path.read_text()
            self.result_path.unlink()
        path = self.options.output_directory / f"{self.options.label}.{name}.json.gz"
        path.write_bytes(gzip.compress(json.dumps(record | {"end_time": time.time()}).encode()))

    def start_server(self) -> None:
        """Replace the server by an empty one, create the cluster, and wait until it is ready."""
        self.stop_server()
        if not self.is_server:
            return
        options, start_time = self.options, time.time()
        command = [
            *(options.binary, "server", f"--id={options.index + 1}"),
            *(f"--listen={self.host}:{PORT}", f"--http-listen={self.host}:{HTTP_PORT}"),
            f"--seeds={self.list_addresses([PORT] * SEED_COUNT)}",
            f"--zone=zone-{options.index % ZONE_COUNT}",
            f"--data-dir={options.work_directory / 'data'}",
            f"--credentials={options.credentials}",
            *shlex.split(options.server_flags),
        ]
        # A server of the previous cluster may still run on another machine.
        time.sleep(options.stop_delay)
        with (options.output_directory / f"{options.label}.log").open("w") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.process_id_path.write_text(str(process.pid))
        if options.index == 0:
            arguments = ("init", f"--timeout={START_TIMEOUT_S}")
            init_command = self.create_client_command(*arguments, server_count=options.server_count)
            subprocess.run(init_command, check=True, stdout=subprocess.DEVNULL)
        while self.fetch_page("/readyz") is None:
            if process.poll() is not None or time.time() > start_time + START_TIMEOUT_S:
                raise SystemExit(f"the server did not become ready; exit code {process.poll()}")
            time.sleep(0.5)
        self.save_record("start", {"duration_s": time.time() - start_time - options.stop_delay})

    def stop_server(self) -> None:
        """Kill the server that `start_server` has started, and delete its data."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.kill(int(self.process_id_path.read_text()), signal.SIGKILL)
        shutil.rmtree(self.options.work_directory)
        self.options.work_directory.mkdir()

    def run_bench_phase(self, phase: str) -> None:
        """Load or audit this generator's share of the data set."""
        if self.is_server:
            return
        start_time = time.time()
        command = self.create_bench_command("production-sale", phase)
        result = subprocess.run(command, capture_output=True, text=True)
        record = {"duration_s": time.time() - start_time, "exit_code": result.returncode}
        self.save_record(phase, record)
        if result.returncode:
            raise SystemExit(result.stderr[-300:])

    def create_step_command(self, step: Step, start_time: int) -> list[str] | None:
        """Return what this machine runs during `step`, beside its server."""
        options, shared_flags = self.options, (f"--rate={step.rate}", f"--start-at={start_time}")
        if step.scenario == "bare":
            # That program listens on all addresses, so a rehearsal on one machine needs many ports.
            ports = range(MESSAGE_PORT, MESSAGE_PORT + options.server_count)
            return [
                *(str(options.message_pattern), *shared_flags, *step.flags),
                f"--servers={self.list_addresses(ports)}",
                *(f"--index={options.index}", f"--client-count={options.generator_count}"),
                f"--duration={step.duration_s + 1}",
            ]
        if step.scenario == "idle" or self.is_server:
            return None
        is_first = self.generator_index == 0
        return self.create_bench_command(
            *(step.scenario, "run", *shared_flags, f"--duration={step.duration_s}"),
            *(f"--warm-up={WARM_UP_S}", f"--seed={start_time}"),
            *(flag for flag in step.flags if is_first or not flag.startswith("--probe-server")),
        )

    def read_counters(self, process: subprocess.Popen[str] | None) -> dict[str, float]:
        """Return the counters of the machine, and those of `process` or else of the server."""
        counters = read_machine_counters()
        if process:
            return counters | read_process_counters(process.pid)
        if self.process_id_path.exists():
            counters |= read_process_counters(int(self.process_id_path.read_text()))
            counters |= parse_metrics(self.fetch_page("/metrics") or "")
        return counters

    def run_step(self, step: Step, start_time: int) -> None:
        """Run `step` from `start_time`, and save the change of the counters after the warm-up."""
        command, pipe = self.create_step_command(step, start_time), subprocess.PIPE
        process = (
            subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) if command else None
        )
        sleep_until(start_time + WARM_UP_S)
        first = self.read_counters(process)
        sleep_until(start_time + WARM_UP_S + step.duration_s - 0.3)
        last = self.read_counters(process)
        deltas = {name: round(value - first.get(name, 0), 5) for name, value in last.items()}
        record: dict[str, Any] = {
            "step": vars(step),
            "deltas": {name: delta for name, delta in deltas.items() if delta},
            "gauges": {name: value for name, value in last.items() if "_total" not in name},
        }
        if process:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.communicate(timeout=self.options.gap)
            process.kill()
            record["stdout"], errors = process.communicate()
            if process.returncode:
                print(f"{step.name} exited with {process.returncode}: {errors[-200:]}")
        self.save_record(step.name, record)

    def run_steps(self) -> None:
        """Run the steps on a schedule that all machines compute from --start-at."""
        start_time = self.options.start_at
        if start_time < time.time() + 2:
            raise SystemExit(f"--start-at={start_time} is too early at {time.time():.0f}")
        for step in self.options.steps:
            self.run_step(step, start_time)
            start_time += WARM_UP_S + step.duration_s + self.options.gap


def sleep_until(unix_time: float) -> None:
    """Return at `unix_time`, or at once if it has passed."""
    time.sleep(max(0, unix_time - time.time()))


def parse_options() -> argparse.Namespace:
    """Parse the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("binary", "credentials", "work-directory", "output-directory"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    for name in ("index", "server-count", "generator-count"):
        parser.add_argument(f"--{name}", type=int, required=True)
    parser.add_argument("--host-format", required=True, help="a host name, with {} for its index")
    parser.add_argument("--label", required=True, help="names one cluster, from start to audit")
    parser.add_argument("--bench-flags", default="", help="of every load, each as --NAME=VALUE")
    phases = parser.add_subparsers(dest="phase", required=True)
    start = phases.add_parser("start", help="starts an empty cluster in place of the last one")
    start.add_argument("--server-flags", default="")
    start.add_argument("--stop-delay", type=float, default=3, help="seconds between the clusters")
    phases.add_parser("load", help="writes the data set")
    run = phases.add_parser("run", help="runs loads, one after the other")
    run.add_argument("--start-at", type=int, required=True, help="a Unix time")
    run.add_argument("--gap", type=int, default=15, help="seconds between two steps")
    run.add_argument("--message-pattern", type=Path, help="the example program of that name")
    run.add_argument("steps", nargs="+", type=Step.parse_step, help=STEP_HELP)
    phases.add_parser("audit", help="reads the stock and the orders of all runs back")
    phases.add_parser("stop", help="kills the server, and deletes its data")
    return parser.parse_args()


def main() -> None:
    """Run the selected phase. A machine beyond the servers and generators only stops its server."""
    options = parse_options()
    options.work_directory /= "stampede-scale"
    options.work_directory.mkdir(parents=True, exist_ok=True)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    machine = Machine(options)
    if options.phase == "stop" or machine.generator_index >= options.generator_count:
        machine.stop_server()
    elif options.phase == "start":
        machine.start_server()
    elif options.phase == "run":
        machine.run_steps()
    else:
        machine.run_bench_phase(options.phase)


if __name__ == "__main__":
    main()
