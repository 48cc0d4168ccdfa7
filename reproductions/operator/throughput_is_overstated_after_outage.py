"""When an outage of two servers ends, `status` must not report far more commits than the busiest second had.

Clients send 300 writes a second, also during the outage of 3 s. --control leaves the outage out.
"""

import bisect
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import stampede
from operator_support import IS_CONTROL, Cluster, run_test

WRITE_RATE, OUTAGE_S, MAX_RATIO = 300, 3, 2


def main():
    with Cluster() as cluster, ThreadPoolExecutor(2 * WRITE_RATE * OUTAGE_S) as executor:
        cluster.start_cluster()
        client = stampede.Client(cluster.get_connection_string(), timeout=10.0)
        commit_times, reported_rates, stop_event = [], [], threading.Event()

        def write_row(index):
            transaction = stampede.Transaction()
            transaction.put("orders", str(index), row={"count": 1})
            client.execute(transaction)
            commit_times.append(time.monotonic())

        def send_writes():
            start, index = time.monotonic(), 0
            while not stop_event.wait(max(0, start + index / WRITE_RATE - time.monotonic())):
                executor.submit(write_row, index)
                index += 1

        sender = threading.Thread(target=send_writes, daemon=True)
        sender.start()
        for _ in range(3):
            time.sleep(2)
            if not IS_CONTROL:
                for signal_number, delay_s in ((signal.SIGSTOP, OUTAGE_S), (signal.SIGCONT, 0)):
                    for index in (2, 3):
                        cluster.processes[index].send_signal(signal_number)
                    time.sleep(delay_s)
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                status, body = cluster.send_request(1, "GET", "/v1/cluster")
                if status == 200:
                    reported_rates.append(
                        sum(server["committed_per_s"] for server in json.loads(body)["servers"])
                    )
                time.sleep(0.02)
        stop_event.set()
        sender.join()
        executor.shutdown()
        commit_times.sort()
        real_rate = max(
            bisect.bisect(commit_times, start + 1) - index
            for index, start in enumerate(commit_times)
        )
        message = f"the status reported up to {max(reported_rates)} tx/s, and the busiest second had {real_rate} commits"
        return max(reported_rates) > MAX_RATIO * real_rate, message


run_test(main)
