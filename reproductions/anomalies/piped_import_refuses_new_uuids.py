"""After a piped import of an old export into an empty cluster, every new UUID key is refused for a minute.

With --control the command reads the same file by its name.
"""

import os
import time

from cluster_support import IS_CONTROL, Cluster, generate_uuid7, get_outcome, run_reproduction

PAYMENT = [{"op": "update", "table": "accounts", "key": "ada", "add": {"payment_count": 1}}]


def main():
    source, target = Cluster().create_cluster(), Cluster().create_cluster()
    source.put_row("stock", "lamp", {"available": 5})
    path = source.directory / "rows.jsonl"
    source.check_command("export", "--output", path)
    source.destroy_servers()
    os.utime(path, (time.time() - 365 * 86400,) * 2)
    result = (
        target.run_command("import", path)
        if IS_CONTROL
        else target.run_command("import", "-", input_text=path.read_text())
    )
    assert result.returncode == 0, result.stderr
    print(result.stdout, result.stderr)
    start_time, refused_count = time.monotonic(), 0
    while time.monotonic() < start_time + 80:
        if (
            get_outcome(target.settle_transaction(PAYMENT, idempotency_key=generate_uuid7()))
            != "key_expired"
        ):
            break
        refused_count += 1
        time.sleep(1)
    outage_s = time.monotonic() - start_time
    return (
        refused_count > 3,
        f"{refused_count} new UUID keys were refused as expired, for {outage_s:.0f} s after the import",
    )


run_reproduction(main)
