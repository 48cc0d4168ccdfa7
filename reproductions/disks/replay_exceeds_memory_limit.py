"""A restart takes far more memory than the limit within which the server ran, because the replay never compacts.

Each phase inserts rows of one size, and deletes 31 of 32 rows of the previous phase, so the data keeps its size.
With --control, the rows of all phases have the same size.
"""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import stampede
from storage_support import IS_CONTROL, MIB, Cluster, require_condition, run_test, wait_until

LIMIT_MIB, MARGIN_MIB, PHASE_MIB, BATCH_COUNT, KEPT_INTERVAL = 700, 512, 300, 600, 32
ROW_SIZES = [700] * 5 if IS_CONTROL else [900, 760, 620, 500, 400]


def read_peak_mib(process):
    return (
        int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10
    )


def count_batch_rows(phase):
    return PHASE_MIB * MIB // BATCH_COUNT // (ROW_SIZES[phase] + 50)


def write_batch(client, phase, batch):
    transaction, row = stampede.Transaction(), {"text": "x" * ROW_SIZES[phase]}
    for index in range(count_batch_rows(phase)):
        transaction.put("orders", f"customer-{batch}", f"{phase}-{index}", row=row)
    for index in range(count_batch_rows(phase - 1) if phase else 0):
        if index % KEPT_INTERVAL:
            transaction.delete("orders", f"customer-{batch}", f"{phase - 1}-{index}")
    deadline = time.monotonic() + 30
    while True:
        try:
            return client.execute(transaction)
        except (stampede.RetryableError, stampede.OutcomeUnknownError) as error:
            require_condition(
                time.monotonic() < deadline,
                f"batch {batch} of phase {phase} failed for 30 s: {error!r}",
            )
            time.sleep(0.1)


def check_restart():
    with Cluster(
        3, 64, memory_limit=f"{LIMIT_MIB}MiB", disk_limit="1300MiB", shutdown_delay_ms=0
    ) as cluster:
        for index in cluster.indexes:
            cluster.start_server(index, **({"disk_limit": None} if index == 3 else {}))
        require_condition(
            cluster.run_command("init", "--partitions", "64").returncode == 0, "init failed"
        )
        require_condition(cluster.wait_until_ready(30), "/readyz was not 200 within 30 s of init")
        with (
            stampede.Client(",".join(map(cluster.get_address, cluster.indexes))) as client,
            ThreadPoolExecutor(2) as pool,
        ):
            for phase in range(len(ROW_SIZES)):
                list(pool.map(lambda batch: write_batch(client, phase, batch), range(BATCH_COUNT)))
                print(
                    f"phase {phase}: the peak of server 3 is {read_peak_mib(cluster.processes[3])} MiB",
                    flush=True,
                )
        require_condition(cluster.wait_until_ready(30), "/readyz was not 200 after the writes")
        running_peak_mib, restart_peaks_mib = read_peak_mib(cluster.processes[3]), []
        for _ in range(2):
            cluster.stop_servers([3], signal.SIGTERM)
            cluster.start_server(3, disk_limit=None)
            require_condition(
                wait_until(lambda: cluster.send_request(3, "GET", "/servingz")[0] == 200, 60),
                "server 3 did not start in 60 s",
            )
            restart_peaks_mib.append(read_peak_mib(cluster.processes[3]))
        return max(restart_peaks_mib) > LIMIT_MIB + MARGIN_MIB, (
            f"with --memory-limit {LIMIT_MIB}MiB, server 3 peaked at {running_peak_mib} MiB while it ran, "
            f"and at {restart_peaks_mib} MiB in two restarts; the bound is {LIMIT_MIB + MARGIN_MIB} MiB"
        )


run_test(check_restart)
