"""A relay that cuts the uplink of a continuous backup, and a rollback of all disks. It needs its own network namespace."""

import contextlib
import json
import shutil
import signal
import socket
import subprocess
import threading
import time

from cluster_support import IS_CONTROL, allocate_address, run_program, spawn_process, wait_until

BACKUP_GROUP_ID = 4242
has_sent_undone_order, is_repaired = threading.Event(), threading.Event()


def copy_bytes(source, target, is_upload):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if b"undone-" in data:
                has_sent_undone_order.set()
            if not is_upload or not has_sent_undone_order.is_set() or is_repaired.is_set():
                target.sendall(data)
            else:
                is_repaired.wait()
                break
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def relay_connections(listener, server_port):
    while True:
        caller = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", server_port))
        except OSError:
            caller.close()
            continue
        for arguments in (caller, server, True), (server, caller, False):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def start_relays(cluster):
    """Redirects the connections of BACKUP_GROUP_ID through relays."""
    rules = ""
    for address in cluster.addresses.values():
        server_port, relay_port = (
            int(text.rpartition(":")[2]) for text in (address, allocate_address())
        )
        listener = socket.create_server(("127.0.0.1", relay_port))
        threading.Thread(
            target=relay_connections, args=(listener, server_port), daemon=True
        ).start()
        rules += f"meta skgid {BACKUP_GROUP_ID} tcp dport {server_port} redirect to :{relay_port}; "
    subprocess.run(
        [
            "nft",
            f"table ip fault {{ chain output {{ type nat hook output priority -100; {rules} }}; }}",
        ],
        check=True,
    )


def insert_orders(cluster, prefix, order_count):
    for index in range(order_count):
        cluster.put_row("orders", f"{prefix}-{index}", {})


def export_keys(*arguments):
    lines = map(json.loads, run_program("export", *arguments).stdout.splitlines())
    return {line["key"] for line in lines if line.get("table") == "orders"}


def start_backup(cluster, name, **options):
    command = cluster.build_command("backup", "--follow", "--output", cluster.directory / name)
    with open(cluster.directory / f"{name}.log", "w") as log_file:
        return spawn_process(command, stderr=log_file, **options)


def list_snapshot_paths(cluster):
    return [
        (cluster.directory / f"server-{number}", cluster.directory / f"snapshot-{number}")
        for number in cluster.server_ids
    ]


def create_snapshots(cluster):
    cluster.kill_servers()
    for path, snapshot_path in list_snapshot_paths(cluster):
        subprocess.run(["cp", "-a", "--sparse=always", path, snapshot_path], check=True)
    cluster.start_servers()
    cluster.wait_until_ready()


def check_rollback(cluster, backup):
    """Rolls the disks back once backup has received an undone order, and compares it with its source."""
    output, log_path = cluster.directory / "backup", cluster.directory / "backup.log"
    assert has_sent_undone_order.wait(30), log_path.read_text()
    time.sleep(0.5)
    # After a pause, the request for the page precedes that for another image.
    backup.send_signal(signal.SIGSTOP)
    cluster.kill_servers()
    for path, snapshot_path in [] if IS_CONTROL else list_snapshot_paths(cluster):
        shutil.rmtree(path)
        snapshot_path.rename(path)
    cluster.start_servers()
    cluster.wait_until_ready()
    insert_orders(cluster, "later", 60)
    is_repaired.set()
    backup.send_signal(signal.SIGCONT)
    cluster.put_row("orders", "last", {})
    expected = export_keys("--cluster", cluster.get_connection_string())
    assert "last" in expected
    has_ended = wait_until(
        lambda: backup.poll() is not None or "last" in export_keys("--input", output), 30, 0.3
    )
    assert has_ended and backup.poll() is None, log_path.read_text()
    keys = export_keys("--input", output)
    print(log_path.read_text())
    return keys != expected, (
        f"the backup lacks {len(expected - keys)} of {len(expected)} orders of the source, "
        f"and has {len(keys - expected)} that the source lacks"
    )
