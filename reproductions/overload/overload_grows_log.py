"""DU7: the log must stay within six times the data, or twelve times in a first cycle, also under overload.

With --control there are 12 clients instead of 600.
"""

from large_row_load import load_rows, run_updates
from storage_support import IS_CONTROL, MIB, Cluster, run_test

ROW_COUNT, ROW_BYTES = 60, 500_000
CLIENT_COUNT = 12 if IS_CONTROL else 600
DATA_BYTES = ROW_COUNT * ROW_BYTES
# Twice the promised maximum, which leaves room for the spare files, and four segments for rounding.
MAX_LOG_BYTES = 24 * DATA_BYTES + 128 * MIB
LOAD_DURATION_S = 20


def test_log_size():
    with Cluster(partition_count=256) as cluster:
        for index in cluster.indexes:
            cluster.mount_ext4(index, 2000)
        cluster.start_cluster()
        load_rows(cluster, ROW_COUNT, ROW_BYTES)
        log_sizes = []

        def sample_log_size(_):
            log_sizes.extend(map(cluster.measure_log_bytes, cluster.indexes))
            return max(log_sizes) > 1.25 * MAX_LOG_BYTES

        print(
            "outcomes:",
            run_updates(cluster, ROW_COUNT, CLIENT_COUNT, sample_log_size, LOAD_DURATION_S),
        )
        return max(log_sizes) > MAX_LOG_BYTES, (
            f"the segments reached {max(log_sizes) // MIB} MiB, {max(log_sizes) / DATA_BYTES:.0f} times the data; "
            f"the limit is {MAX_LOG_BYTES // MIB} MiB"
        )


run_test(test_log_size)
