"""Runs the scripts that test on real servers what the simulator cannot.

A script exits with 1 while its bug exists. Those in known_issues/ are expected failures. Many of
them depend on timing, so one may pass. The scripts of all other directories must pass.
"""

import os
import queue
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
SCRIPTS = [
    str(path.relative_to(ROOT_DIRECTORY))
    for path in sorted(ROOT_DIRECTORY.glob("reproductions/*/*.py"))
    if path.parent.name != "harness"
]
KNOWN_ISSUE_SCRIPTS = [script for script in SCRIPTS if "/known_issues/" in script]
FIXED_SCRIPTS = [script for script in SCRIPTS if script not in KNOWN_ISSUE_SCRIPTS]
CORES_PER_SCRIPT = 4
TIMEOUT_S = 240
# The machine is too slow for the load that triggers an open bug.
SKIP_EXIT_CODE = 77
# Each script has its own loopback interface, and its processes end with it.
ISOLATION_COMMAND = [
    *("unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c"),
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?',
    "-",
]


def run_script(script, cores):
    # A background job inherits an ignored SIGINT, which some scripts send.
    command = ["env", "--default-signal", "taskset", "-c", ",".join(map(str, cores))]
    command += ["timeout", "-sKILL", str(TIMEOUT_S), *ISOLATION_COMMAND]
    search_path = f"{ROOT_DIRECTORY / 'reproductions'}:{os.environ.get('PYTHONPATH', '')}"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        return subprocess.run(
            [*command, sys.executable, "-B", ROOT_DIRECTORY / script],
            env={**os.environ, "PYTHONPATH": search_path, "TMPDIR": directory},
            cwd=directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
        )


def has_verdict(result):
    """Return whether the script has passed or shown its bug, and has neither crashed nor hung."""
    has_crashed = "Traceback (most recent call last)" in result.stderr
    return result.returncode == 0 or (result.returncode == 1 and not has_crashed)


def describe_result(result):
    return f"exit code {result.returncode}: {result.stdout[-1000:]}{result.stderr[-1000:]}"


def check_fixed_issue(result):
    assert result.returncode == 0, describe_result(result)


def check_known_issue(result):
    if result.returncode == SKIP_EXIT_CODE:
        pytest.skip(result.stdout[-300:])
    assert has_verdict(result), describe_result(result)
    if result.returncode == 1:
        pytest.xfail(result.stdout[-300:])


def run_on_free_cores(script, free_cores):
    cores = free_cores.get()
    try:
        result = run_script(script, cores)
        # The setup of a known issue can lose the race for its trigger.
        if script not in FIXED_SCRIPTS and not has_verdict(result):
            return run_script(script, cores)
        return result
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
    yield {script: executor.submit(run_on_free_cores, script, free_cores) for script in scripts}
    executor.shutdown(cancel_futures=True)


def test_manual_lists_each_known_issue():
    page = (ROOT_DIRECTORY / "docs/known-issues.md").read_text()
    assert [script for script in KNOWN_ISSUE_SCRIPTS if script not in page] == []


@pytest.mark.parametrize("check_result", [check_fixed_issue, check_known_issue])
@pytest.mark.parametrize(
    ("exit_code", "stderr"), [(1, "Traceback (most recent call last)"), (2, ""), (-9, "")]
)
def test_script_that_crashes_or_hangs_fails(check_result, exit_code, stderr):
    with pytest.raises(AssertionError):
        check_result(subprocess.CompletedProcess([], exit_code, "", stderr))


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and mounts need root")
@pytest.mark.parametrize("script", FIXED_SCRIPTS)
def test_fixed_issue(script, script_runs):
    check_fixed_issue(script_runs[script].result())


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and network faults need root")
@pytest.mark.parametrize("script", KNOWN_ISSUE_SCRIPTS)
def test_known_issue(script, script_runs):
    check_known_issue(script_runs[script].result())
