"""A restart takes far more memory than the limit within which the server ran, because the replay never compacts.

Each phase inserts rows of one size, and deletes 31 of 32 rows of the previous phase, so the data keeps its size.
With --control, the rows of all phases have the same size.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import stampede
from harness import IS_CONTROL, MIB, Cluster, run_reproduction, wait_until

LIMIT_MIB, MARGIN_MIB, PHASE_MIB, BATCH_COUNT, KEPT_INTERVAL = 700, 512, 300, 600, 32
ROW_SIZES = [700] * 5 if IS_CONTROL else [900, 760, 620, 500, 400]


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
            assert time.monotonic() < deadline, (
                f"batch {batch} of phase {phase} failed for 30 s: {error!r}"
            )
            time.sleep(0.1)


def check_restart():
    arguments = ["--memory-limit", f"{LIMIT_MIB}MiB", "--shutdown-delay-ms", 0]
    cluster = Cluster(3, 64, server_arguments=arguments)
    cluster.start_servers(1, 2, arguments=["--disk-limit", "1300MiB"])
    cluster.create_cluster()
    with (
        stampede.Client(cluster.get_seeds()) as client,
        ThreadPoolExecutor(2) as pool,
    ):
        for phase in range(len(ROW_SIZES)):
            list(pool.map(lambda batch: write_batch(client, phase, batch), range(BATCH_COUNT)))
            print(
                f"phase {phase}: the peak of server 3 is {cluster.read_memory_mib(3, 'VmHWM')} MiB",
                flush=True,
            )
    assert cluster.wait_for_all_servers(30), "/readyz was not 200 after the writes"
    running_peak_mib, restart_peaks_mib = cluster.read_memory_mib(3, "VmHWM"), []
    for _ in range(2):
        cluster.stop_servers(3, signal_number=signal.SIGTERM)
        cluster.start_servers(3)
        assert wait_until(lambda: cluster.check_probe(3, "/servingz"), 60), (
            "server 3 did not start in 60 s"
        )
        restart_peaks_mib.append(cluster.read_memory_mib(3, "VmHWM"))
    return max(restart_peaks_mib) > LIMIT_MIB + MARGIN_MIB, (
        f"with --memory-limit {LIMIT_MIB}MiB, server 3 peaked at {running_peak_mib} MiB while it ran, "
        f"and at {restart_peaks_mib} MiB in two restarts; the bound is {LIMIT_MIB + MARGIN_MIB} MiB"
    )


run_reproduction(check_restart)
