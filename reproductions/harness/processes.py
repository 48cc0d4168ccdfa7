"""The verdict of a script, and the processes and directories that end with it."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NoReturn

BINARY = str(Path(os.environ.get("STAMPEDE_BINARY", "../target/release/stampede")).resolve())
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
CLEANUPS = contextlib.ExitStack()
"""Its callbacks run in reverse order when the script ends."""


def run_reproduction(main: Callable[[], tuple[bool, str]]) -> NoReturn:
    """Runs main, which returns (has_bug, message). Exits with 1 for a bug, 0 for none, and 2 if the setup fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with CLEANUPS:
            has_bug, message = main()
        exit_code, verdict = (1, "FAULT: " + message) if has_bug else (0, "ok: " + message)
    except BaseException as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SETUP FAILED: {error!r}"
    print(verdict, flush=True)
    # The threads of a load may still run.
    os._exit(exit_code)


def create_directory() -> Path:
    directory = Path(tempfile.mkdtemp())
    CLEANUPS.callback(shutil.rmtree, directory, ignore_errors=True)
    return directory


def spawn_process(
    command: Iterable[object], log_path: Path | None = None, **options: Any
) -> subprocess.Popen[bytes]:
    """Starts command with the options of Popen. With log_path, its output is appended there."""
    with open(log_path, "a") if log_path else contextlib.nullcontext() as log_file:
        streams: dict[str, Any] = {
            "stdin": subprocess.DEVNULL,
            "stdout": log_file,
            "stderr": log_file,
        }
        process: subprocess.Popen[bytes] = subprocess.Popen(
            list(map(str, command)), **streams | options
        )
    CLEANUPS.callback(process.wait)
    CLEANUPS.callback(process.kill)
    return process


def run_program(
    *arguments: object, binary: str = BINARY, timeout_s: float = 90
) -> subprocess.CompletedProcess[str]:
    command = [binary, *map(str, arguments)]
    return subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_s
    )


def wait_until(predicate: Callable[[], object], timeout_s: float, interval_s: float = 0.05) -> bool:
    """Returns whether predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True
