"""Servers that have lost every copy log an error. With --control one keeps its copies."""

from recovery_support import IS_CONTROL, Cluster, run_reproduction, wait_until


def main():
    cluster = Cluster(server_arguments=["--durability=memory"]).create_cluster()
    restarted_ids = [1, 2] if IS_CONTROL else [1, 2, 3]
    cluster.stop_servers(*restarted_ids)
    cluster.start_servers(*restarted_ids)
    has_error = wait_until(lambda: "no quorum" in cluster.read_log(3), 30)
    return not has_error, f"has_error={bool(has_error)}"


run_reproduction(main)
