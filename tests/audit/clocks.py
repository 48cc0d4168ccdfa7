"""Steps of a running server's wall clock, through libfaketime."""

import signal
import time
from pathlib import Path

from audit.faults import Injector
from audit.local_cluster import wait_until_healthy

# The dynamic linker expands `$LIB`.
LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"
OFFSETS = ["+5", "+1h", "+365d", "-1h"]
CACHE_DURATION = 1
STEP_DURATION = 2 * CACHE_DURATION


def step_clock(injector: Injector) -> None:
    """Restart a server with libfaketime, set its wall clock wrong, and correct it."""
    server = injector.rng.choice(injector.servers)
    path = server.data_directory.with_suffix(".clock")
    _write_offset(path, "+0")
    wrapper = ["env", f"LD_PRELOAD={LIBRARY}", f"FAKETIME_TIMESTAMP_FILE={path}", "NO_FAKE_STAT=1"]
    wrapper += [f"FAKETIME_CACHE_DURATION={CACHE_DURATION}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    server.stop_process(signal.SIGTERM)
    server.start_process(wrapper=wrapper)
    wait_until_healthy(injector.cluster)
    # The dynamic linker only warns of a missing library.
    if not server.has_library("libfaketime"):
        raise RuntimeError(f"server {server.server_id} has not loaded {LIBRARY}")
    _write_offset(path, injector.rng.choice(OFFSETS))
    time.sleep(STEP_DURATION)
    _write_offset(path, "+0")
    time.sleep(CACHE_DURATION)


def _write_offset(path: Path, offset: str) -> None:
    new_path = path.with_suffix(".new")
    new_path.write_text(offset)
    new_path.replace(path)
