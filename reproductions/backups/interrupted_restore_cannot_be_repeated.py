"""An interrupted restore cannot be repeated with the --until that it printed, once a new base is complete.

The source and its backup keep running, and each upload to S3 has 1 MB/s. The first restore begins while the
second base is being uploaded. With --control there is no second base.
"""

import os
import signal
import subprocess
import time

import stampede
from backup_support import (
    IS_CONTROL,
    Cluster,
    ContinuousBackup,
    S3Proxy,
    S3Server,
    run_binary,
    run_reproduction,
    spawn_process,
    wait_until,
)

PARTITION_COUNT, ROW_COUNT, UPLOAD_BYTES_PER_S = 256, 2000, 1e6


def main():
    s3_server = S3Server()
    cluster = Cluster(partition_count=PARTITION_COUNT).create_cluster()
    target = Cluster(partition_count=PARTITION_COUNT).create_cluster()
    client = stampede.Client(cluster.get_seeds())
    for start in range(0, ROW_COUNT, 20):
        transaction = stampede.Transaction()
        for index in range(start, start + 20):
            transaction.put("products", f"sku-{index}", row={"image": os.urandom(5000)})
        client.execute(transaction)
    proxy, location = S3Proxy(s3_server.create_bucket()), "s3://backups/shop"
    arguments = ["--base-interval", "1h" if IS_CONTROL else "5s"]
    backup = ContinuousBackup(
        cluster, location, arguments, s3_server.build_environment(proxy.address)
    )
    backup.start_process().wait_for_cut()
    proxy.before_request = lambda method, path, byte_count: time.sleep(
        byte_count / UPLOAD_BYTES_PER_S
    )
    assert IS_CONTROL or wait_until(lambda: "copying base-00000002" in backup.read_log(), 30)
    time.sleep(2)
    backup.wait_for_cut()

    environment = s3_server.build_environment()
    command = target.build_command("restore", "--input", location)
    restore = spawn_process(command, env=environment, stderr=subprocess.PIPE, text=True)
    until = next(line for line in restore.stderr if "--until" in line).split()[-1]
    assert "base-00000002 is complete" not in backup.read_log(), (
        "the second base was complete too early"
    )
    first_key = next(
        f"sku-{index}" for index in range(ROW_COUNT) if target.locate_key(f"sku-{index}") < 4
    )
    operations = [{"op": "get", "table": "products", "key": first_key}]
    deadline = time.monotonic() + 60
    while not target.run_transaction(operations, timeout_ms=20).get("results", [{}])[0].get("row"):
        assert time.monotonic() < deadline, "no partition was restored"
    restore.send_signal(signal.SIGTERM)
    assert restore.wait() != 0, "the restore had finished"
    assert IS_CONTROL or wait_until(lambda: "base-00000002 is complete" in backup.read_log(), 60)
    backup.stop_process()

    result = run_binary(
        "restore",
        "--input",
        location,
        "--until",
        until,
        "--cluster",
        target.get_seeds(),
        environment=environment,
    )
    print(result.stdout, result.stderr[-600:])
    assert "already" not in result.stderr, "the first restore had loaded every partition"
    return (
        result.returncode != 0,
        f"the repeated restore with --until {until} exited with {result.returncode}",
    )


run_reproduction(main)
