"""`read_feed`, `resume_feed` and `scan_table` outlast the timeout of their client.

1. A client has a timeout of 1 s. All servers are killed.
2. Each of these calls must fail within 5 s.

The control makes a `get` in their place.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import stampede
from bindings_support import IS_CONTROL, Cluster, run_reproduction


def measure_failure(call):
    started_at = time.monotonic()
    try:
        call()
    except stampede.RetryableError:
        return round(time.monotonic() - started_at, 1)
    raise AssertionError("a call succeeded without servers")


def main():
    cluster = Cluster()
    cluster.run_command("feed", "create", "fulfilment", "--table", "orders")
    client = stampede.Client(cluster.seeds, timeout=1)
    client.connect()
    cluster.signal_servers(signal.SIGKILL)
    calls = {
        "read_feed": lambda: client.read_feed("fulfilment"),
        "resume_feed": lambda: client.resume_feed("fulfilment"),
        "scan_table": lambda: list(client.scan_table("orders")),
    }
    if IS_CONTROL:
        calls = {"get": lambda: client.get("orders", "ada")}
    with ThreadPoolExecutor() as executor:
        durations_s = dict(zip(calls, executor.map(measure_failure, calls.values())))
    return max(durations_s.values()) > 5, f"the calls failed after {durations_s} s"


run_reproduction(main)
