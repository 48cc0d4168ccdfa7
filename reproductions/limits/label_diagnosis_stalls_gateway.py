"""The gateway evaluates the conditions of a labelled transaction without a limit, and answers nothing meanwhile."""

import itertools
import string
import threading
import time

from limits_support import IS_CONTROL, Cluster, CommitProbe, get_error_code, run_script

FIELD_COUNT = 200_000
MAX_GAP_S = 1.0


def check_fault():
    names = map("".join, itertools.product(string.ascii_letters + string.digits, repeat=3))
    row = {**dict.fromkeys(itertools.islice(names, FIELD_COUNT)), "~state": 0}
    check = {
        "op": "check",
        "table": "wide",
        "key": "a",
        "if": [{"field": "~state", "ne": index + 1} for index in range(1024)],
    }
    with Cluster() as cluster:

        def measure_health_delay():
            start_time = time.monotonic()
            cluster.send_request("GET", "/healthz")
            print(f"/healthz took {time.monotonic() - start_time:.1f} s")

        cluster.commit_transaction([{"op": "put", "table": "wide", "key": "a", "row": row}])
        primary = cluster.find_primary(cluster.locate_key("a"))
        other_key = next(
            key
            for key in string.ascii_lowercase
            if cluster.find_primary(cluster.locate_key(key)) != primary
        )
        failing_check = {
            "op": "check",
            "table": "wide",
            "key": other_key,
            "if": [{"exists": True}],
            **({} if IS_CONTROL else {"label": "absent"}),
        }
        with CommitProbe(cluster, "abcdefgh") as probe:
            timer = threading.Timer(0.5, measure_health_delay)
            timer.start()
            # The partition of the wide row answers limit_exceeded, unless the other one has failed first.
            for _ in range(5):
                code = get_error_code(
                    cluster.run_transaction([check] * 8 + [failing_check], timeout_ms=30_000)
                )
                if code == "condition_failed":
                    break
            timer.join()
        return (
            probe.max_gap_s > MAX_GAP_S,
            f"the transaction is {code}, and other clients' writes paused for {probe.max_gap_s:.2f} s",
        )


run_script(check_fault)
