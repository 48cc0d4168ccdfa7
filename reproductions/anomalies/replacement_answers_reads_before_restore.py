"""A replacement cluster reports a committed row as absent between `init` and the start of `restore`.

With --control the caller waits for the end of the restore.
"""

from cluster_support import IS_CONTROL, Cluster, get_outcome, run_reproduction

READ = [{"op": "get", "table": "stock", "key": "lamp"}]


def main():
    source = Cluster(partition_count=2, name="5e1f09c3").create_cluster()
    source.put_row("stock", "lamp", {"available": 5})
    path = source.directory / "shop.backup"
    source.check_command("backup", "--output", path)
    source.destroy_servers()
    replacement = Cluster(partition_count=2, name="5e1f09c3", addresses_of=source)
    # These are the steps of docs/backup.md. The servers are not ready until the restore.
    replacement.start_servers()
    replacement.wait_until_ready(path="/healthz")
    replacement.check_command("init", "--partitions", 2, "--for-restore")
    if not IS_CONTROL:
        reply = replacement.settle_transaction(READ, timeout_s=10)
    replacement.check_command("restore", "--input", path)
    assert replacement.read_row("stock", "lamp") == {"available": 5}
    if IS_CONTROL:
        reply = replacement.settle_transaction(READ)
    is_absent = reply["status"] == "committed" and reply["results"][0]["row"] is None
    return is_absent, f"the read is {get_outcome(reply)}; the stock row is absent: {is_absent}"


run_reproduction(main)
