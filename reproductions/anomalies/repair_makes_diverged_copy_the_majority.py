"""One byte of a replicated write changes on a link without TLS, so one follower differs. The other follower's server then
fails. The repair copies the wrong follower without a comparison, and `verify` then overwrites the primary's correct
row. With --control no byte changes.
"""

import time

import stampede
from cluster_support import IS_CONTROL, Cluster, run_reproduction, wait_until
from corrupting_link import CorruptingLinks

CORRECT_VALUE, WRONG_VALUE = "account-1000-of-ada", "account-9000-of-ada"


def find_diverged_server(cluster, server_ids):
    """Returns the server whose log files hold WRONG_VALUE."""
    for server_id in server_ids:
        paths = (cluster.directory / f"server-{server_id}").rglob("*")
        if any(path.is_file() and WRONG_VALUE.encode() in path.read_bytes() for path in paths):
            return server_id
    return None


def main():
    cluster = Cluster(
        server_count=4,
        partition_count=1,
        server_arguments=["--repair-delay-ms", 2000, "--failure-timeout-ms", 1000],
    )
    links = CorruptingLinks(cluster, cluster.server_ids)
    cluster.create_cluster().check_command("balance", "pause")
    time.sleep(2)
    partition = cluster.get_status()["partitions"][0]
    follower_ids = [
        server_id for server_id in partition["replicas"] if server_id != partition["primary"]
    ]
    transaction = stampede.Transaction()
    transaction.put("accounts", "ada", row={"payee": CORRECT_VALUE})
    if not IS_CONTROL:
        # The first packet is the client's request.
        links.corrupt_match(2, CORRECT_VALUE.encode(), WRONG_VALUE.encode())
    with stampede.Client(cluster.get_connection_string()) as client:
        client.execute(transaction)
    time.sleep(1)
    assert cluster.read_row("accounts", "ada") == {"payee": CORRECT_VALUE}, (
        "the primary's copy is wrong"
    )
    assert links.remaining_match_count == 0, "no byte was changed"
    diverged_id = find_diverged_server(cluster, follower_ids) or follower_ids[0]

    [failed_id] = set(follower_ids) - {diverged_id}
    cluster.destroy_servers(failed_id)
    cluster.server_ids.remove(failed_id)

    def is_repaired():
        partition = cluster.get_status()["partitions"][0]
        return partition["state"] == "healthy" and failed_id not in partition["replicas"]

    print("repaired:", wait_until(is_repaired, 30, 0.5))
    print("before the comparison:", cluster.read_row("accounts", "ada"))
    print(cluster.run_command("verify").stdout)
    time.sleep(8)
    verification, row = cluster.run_command("verify"), cluster.read_row("accounts", "ada")
    return row != {"payee": CORRECT_VALUE}, (
        f"the client committed {CORRECT_VALUE}, a strict read returns {row['payee']}, and verify exits with "
        f"{verification.returncode}"
    )


run_reproduction(main)
