"""At the memory limit, updates that make rows shorter raise resident memory far above the limit."""

import random
import time

from limits_support import IS_CONTROL, Cluster, Writer, encode_bytes, encode_operation, run_script

MEMORY_LIMIT_MIB = 1280
ALLOWANCE_MIB = 512
KEY_COUNT = 16
BATCH_ROW_COUNT = 500
PUT_TAG, UPDATE_TAG = 3, 5
ROW = (
    encode_bytes("coupon")
    + b"\5"
    + encode_bytes("SPRING-SALE")
    + encode_bytes("note")
    + b"\5"
    + encode_bytes("x" * 800)
)
REMOVE_COUPON = encode_bytes("coupon") + b"\2\0"
# The control writes a value of the same length.
REPLACE_COUPON = encode_bytes("coupon") + b"\0\5" + encode_bytes("WINTER-SALE")


def check_fault():
    with Cluster(durability="memory", memory_limit_mib=MEMORY_LIMIT_MIB) as cluster:
        writer, row_count = Writer(cluster, KEY_COUNT), 0
        while all(
            writer.commit_operations(
                key,
                [
                    encode_operation(PUT_TAG, "orders", key, str(row_count + index), arguments=ROW)
                    for index in range(BATCH_ROW_COUNT)
                ],
            )
            for key in writer.partitions
        ):
            row_count += BATCH_ROW_COUNT
        print(f"out_of_memory after {row_count * KEY_COUNT} rows; resident MiB: {cluster.peak_mib}")
        indexes = random.Random(1).sample(range(row_count), row_count * 9 // 10)
        change, refused_count = REPLACE_COUPON if IS_CONTROL else REMOVE_COUPON, 0
        for offset in range(0, len(indexes), BATCH_ROW_COUNT):
            for key in writer.partitions:
                refused_count += not writer.commit_operations(
                    key,
                    [
                        encode_operation(UPDATE_TAG, "orders", key, str(index), arguments=change)
                        for index in indexes[offset : offset + BATCH_ROW_COUNT]
                    ],
                )
        time.sleep(3)
        resident_mib = [cluster.read_memory_mib(server_id) for server_id in cluster.servers]
        return max(cluster.peak_mib.values()) > MEMORY_LIMIT_MIB + ALLOWANCE_MIB, (
            f"after one update of 90% of the rows ({refused_count} refusals), the idle servers hold {resident_mib} MiB "
            f"with --memory-limit {MEMORY_LIMIT_MIB}MiB"
        )


run_script(check_fault)
