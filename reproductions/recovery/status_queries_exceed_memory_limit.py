"""Status queries by id have no budget: each records an outcome, also at the memory limit.

The queries name ids of distinct clients. They run for up to 65 s, until a server has grown by its whole --memory-limit plus
the 128 MiB that docs/limits.md allows for all other outcomes.
With --control they name the same 1,000 ids, for 15 s.
"""

import json
import struct
import time

from recovery_support import (
    IS_CONTROL,
    BinaryConnection,
    Cluster,
    encode_varint,
    run_reproduction,
    wait_until,
)

MEMORY_LIMIT_MIB = 16
OUTCOME_ALLOWANCE_MIB = 128
BATCH_SIZE = 1000
HOME_AND_SEQUENCE = b"\x00\x00"
DURATION_S = 15 if IS_CONTROL else 65


def main() -> tuple[bool, str]:
    cluster = Cluster(
        partition_count=1, server_arguments=["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"]
    ).create_cluster()
    cluster.read_row("stock", "lamp")
    primary_id = json.loads(cluster.check_command("locate", "lamp", "--json"))["primary"]
    connection = BinaryConnection(cluster.addresses[primary_id])
    assert wait_until(connection.fetch_generation, 10), "the server had no generation within 10 s"
    prefix = b"\x00\x01" + encode_varint(connection.fetch_generation())
    query_count = answer_count = growth_mib = 0
    initial_memory_mib = max(map(cluster.read_memory_mib, cluster.server_ids))
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline and growth_mib <= MEMORY_LIMIT_MIB + OUTCOME_ALLOWANCE_MIB:
        bodies = (
            encode_varint(index + 1)
            + prefix
            + struct.pack("<Q", index % BATCH_SIZE if IS_CONTROL else index)
            + HOME_AND_SEQUENCE
            for index in range(query_count, query_count + BATCH_SIZE)
        )
        connection.socket.sendall(
            b"".join(struct.pack("<IH", len(body), 0) + body for body in bodies)
        )
        query_count += BATCH_SIZE
        answer_count += sum(b"is settled" in connection.receive_frame() for _ in range(BATCH_SIZE))
        growth_mib = max(map(cluster.read_memory_mib, cluster.server_ids)) - initial_memory_mib
    assert answer_count > 0, "no query cancelled its id"
    return growth_mib > MEMORY_LIMIT_MIB + OUTCOME_ALLOWANCE_MIB, (
        f"after {answer_count} of {query_count} queries were answered, a server with a limit of {MEMORY_LIMIT_MIB} MiB has grown by {growth_mib} MiB"
    )


run_reproduction(main)
