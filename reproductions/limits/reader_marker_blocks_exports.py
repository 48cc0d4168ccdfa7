"""Two requests of a read-only token must not disable `export --table` for the other non-admin tokens.

With --control the markers are 1 and 2.
"""

import time

from limits_support import IS_CONTROL, BinaryConnection, Cluster, encode_varint, run_script

LOG_MARKER = b"\0\3"


def check_fault():
    with Cluster(has_tls=True) as cluster:
        cluster.commit_transaction(
            [{"op": "put", "table": "orders", "key": "ada", "row": {"total": 1}}]
        )
        with BinaryConnection(cluster, cluster.find_primary(0), "read-only") as connection:
            generation = connection.get_generation()
            marker = 1 if IS_CONTROL else (1 << 62) + (generation << 30)
            for offset in range(2):
                print(
                    "response:",
                    connection.call_server(0, LOG_MARKER + encode_varint(marker + offset)),
                )
        start_time = time.monotonic()
        while time.monotonic() - start_time < 30:
            result = cluster.run_command("export", "--table", "orders", level="read-write")
            if result.returncode == 0:
                break
            time.sleep(1)
        duration_s = time.monotonic() - start_time
        return duration_s > 3, f"exports failed for {duration_s:.0f} s: {result.stderr.strip()}"


run_script(check_fault)
