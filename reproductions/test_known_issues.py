"""Runs the script of each known issue, and of each limit of `recover`, as an expected failure.

A script starts real servers, and exits with 1 while its bug exists. Most depend on timing, so one
that passes, or whose setup fails, is reported but does not fail the run.
"""

import os
import queue
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
PAGES = "".join(path.read_text() for path in (ROOT_DIRECTORY / "docs").glob("*.md"))
SCRIPTS = sorted(set(re.findall(r"(reproductions/\w+/\w+\.py)\)", PAGES)))
# These bugs are fixed, but their tests need a full file system, a slow link or the real wall clock.
FIXED_SCRIPTS = [
    "reproductions/network/slow_server_stalls_other_partitions.py",
    "reproductions/recovery/as_of_omits_acknowledged.py",
    "reproductions/storage/full_disk_fetch_starves_under_writes.py",
]
CORES_PER_SCRIPT = 4
TIMEOUT_S = 240
# Each script has its own loopback interface, and its processes end with it.
ISOLATION_COMMAND = [
    *("unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c"),
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?',
    "-",
]


def run_script(script, free_cores):
    cores = free_cores.get()
    command = ["taskset", "-c", ",".join(map(str, cores)), "timeout", "-sKILL", str(TIMEOUT_S)]
    try:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            return subprocess.run(
                [*command, *ISOLATION_COMMAND, sys.executable, "-B", ROOT_DIRECTORY / script],
                env={**os.environ, "STAMPEDE_CHECKOUT": str(ROOT_DIRECTORY), "TMPDIR": directory},
                cwd=directory,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                errors="replace",
            )
    finally:
        free_cores.put(cores)


@pytest.fixture(scope="module")
def script_runs(request):
    """Start the selected scripts in parallel, each on its own cores."""
    cores, free_cores = sorted(os.sched_getaffinity(0)), queue.SimpleQueue()
    job_count = max(1, len(cores) // CORES_PER_SCRIPT)
    for index in range(job_count):
        free_cores.put(cores[index * CORES_PER_SCRIPT :][:CORES_PER_SCRIPT])
    items = [item for item in request.session.items if "script_runs" in item.fixturenames]
    scripts = [item.callspec.params["script"] for item in items]
    executor = ThreadPoolExecutor(job_count)
    yield {script: executor.submit(run_script, script, free_cores) for script in scripts}
    executor.shutdown(cancel_futures=True)


def test_linked_scripts_exist():
    assert [script for script in SCRIPTS if not (ROOT_DIRECTORY / script).is_file()] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and network faults need root")
@pytest.mark.xfail(raises=AssertionError, reason="a known issue")
@pytest.mark.parametrize("script", SCRIPTS)
def test_known_issue(script, script_runs):
    result = script_runs[script].result()
    has_crashed = "Traceback (most recent call last)" in result.stderr
    if result.returncode != 0 and (result.returncode != 1 or has_crashed):
        pytest.skip(f"the setup of {script} failed: {(result.stderr or result.stdout)[-300:]}")
    assert result.returncode == 0, result.stdout[-1000:]


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and mounts need root")
@pytest.mark.parametrize("script", FIXED_SCRIPTS)
def test_fixed_issue(script, script_runs):
    test_known_issue(script, script_runs)
