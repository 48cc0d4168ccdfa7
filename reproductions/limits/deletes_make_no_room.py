"""At the memory limit, deleting most rows makes no room for rows of a slightly different length."""

import random
import time

from limits_support import (
    IS_CONTROL,
    MIB,
    Cluster,
    Writer,
    encode_bytes,
    encode_operation,
    run_script,
)

MEMORY_LIMIT_MIB = 600
KEY_COUNT = 16
BATCH_ROW_COUNT = 500
DELETED_PERCENT = 80
PUT_TAG, DELETE_TAG = 3, 6


def fill_table(writer, first_index, note_length):
    """Writes rows until they have been refused for 5 s. Returns the number of rows per key."""
    row, index, last_commit_time = (
        encode_bytes("note") + b"\5" + encode_bytes("x" * note_length),
        first_index,
        time.monotonic(),
    )
    while time.monotonic() - last_commit_time < 5:
        if all(
            writer.commit_operations(
                key,
                [
                    encode_operation(PUT_TAG, "orders", key, f"{index + offset:07}", arguments=row)
                    for offset in range(BATCH_ROW_COUNT)
                ],
            )
            for key in writer.partitions
        ):
            index, last_commit_time = index + BATCH_ROW_COUNT, time.monotonic()
        else:
            time.sleep(0.2)
    return index - first_index


def check_fault():
    with Cluster(durability="memory", memory_limit_mib=MEMORY_LIMIT_MIB) as cluster:

        def read_data_mib():
            return cluster.sum_metric(r"data_bytes\S*", [1]) // MIB

        writer = Writer(cluster, KEY_COUNT)
        row_count = fill_table(writer, 0, 500)
        full_mib, deleted_count = read_data_mib(), row_count * DELETED_PERCENT // 100
        # The control deletes as many rows, but in the order of their insertion.
        indexes = (
            range(deleted_count)
            if IS_CONTROL
            else random.Random(1).sample(range(row_count), deleted_count)
        )
        for offset in range(0, deleted_count, BATCH_ROW_COUNT):
            for key in writer.partitions:
                assert writer.commit_operations(
                    key,
                    [
                        encode_operation(DELETE_TAG, "orders", key, f"{index:07}")
                        for index in indexes[offset : offset + BATCH_ROW_COUNT]
                    ],
                )
        time.sleep(3)
        print(f"data_bytes: {full_mib} MiB at the limit, {read_data_mib()} MiB after the deletes")
        new_count = fill_table(writer, row_count, 516)
        return new_count < deleted_count // 2, (
            f"{deleted_count * KEY_COUNT} deletes made room for {new_count * KEY_COUNT} rows that are 16 bytes longer; "
            f"out_of_memory persists at {read_data_mib()} MiB of data with --memory-limit {MEMORY_LIMIT_MIB}MiB"
        )


run_script(check_fault)
