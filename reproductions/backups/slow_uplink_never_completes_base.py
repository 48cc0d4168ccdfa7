"""Behind an uplink of 22 Mbit/s, a continuous backup of 260 MiB to S3 never completes its first base.

All connections share the link. With --control, AWS_TIMEOUT=1h is set, which the manual does not mention.
"""

import contextlib
import os
import socket
import threading
import time

import stampede
from backup_support import (
    IS_CONTROL,
    MIB,
    Cluster,
    ContinuousBackup,
    S3Server,
    allocate_address,
    run_reproduction,
    wait_until,
)

DATA_BYTES, LINK_BYTES_PER_S, TIMEOUT_S = 260 * MIB, 2.7e6, 230


def start_link(server_address):
    """Returns the address of a TCP proxy whose uploads share LINK_BYTES_PER_S, and a list with their total."""
    address, lock, sent_bytes, free_at = allocate_address(), threading.Lock(), [0], [0.0]

    def parse_address(text):
        return (text.split(":")[0], int(text.split(":")[1]))

    listener = socket.create_server(parse_address(address), backlog=256)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)

    def copy_bytes(source, destination, is_limited):
        try:
            while data := source.recv(32 << 10):
                if is_limited:
                    with lock:
                        sent_bytes[0] += len(data)
                        send_at = free_at[0] = (
                            max(free_at[0], time.monotonic() - 0.02) + len(data) / LINK_BYTES_PER_S
                        )
                    time.sleep(max(0, send_at - time.monotonic()))
                destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            try:
                client, server = (
                    listener.accept()[0],
                    socket.create_connection(parse_address(server_address)),
                )
            except OSError:
                continue
            threading.Thread(target=copy_bytes, args=(client, server, True), daemon=True).start()
            threading.Thread(target=copy_bytes, args=(server, client, False), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return address, sent_bytes


def main():
    s3_server = S3Server()
    cluster = Cluster(
        server_arguments=["--memory-limit", "2GiB", "--durability", "memory"]
    ).create_cluster()
    client = stampede.Client(cluster.get_seeds(), timeout=30)
    for index in range(DATA_BYTES // 500_000):
        client.execute(
            stampede.Transaction().put(
                "products", f"sku-{index}", row={"image": os.urandom(500_000)}
            )
        )
    address, sent_bytes = start_link(s3_server.create_bucket().address)
    environment = s3_server.build_environment(address) | (
        {"AWS_TIMEOUT": "1h"} if IS_CONTROL else {}
    )
    start = time.monotonic()
    backup = ContinuousBackup(cluster, "s3://backups/shop", environment=environment).start_process()
    is_complete = wait_until(lambda: "is complete" in backup.read_log(), TIMEOUT_S)
    print(backup.read_log()[-500:])
    return not is_complete, (
        f"the base is {'complete' if is_complete else 'incomplete'} after {time.monotonic() - start:.0f} s; "
        f"{sent_bytes[0] >> 20} MiB were sent for {DATA_BYTES >> 20} MiB of rows, "
        f"with {backup.read_metric('write_failures_total'):.0f} failed writes"
    )


run_reproduction(main)
