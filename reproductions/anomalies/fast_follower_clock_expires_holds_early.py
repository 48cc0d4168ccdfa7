"""One follower's hardware clock runs 5% fast. When the primary crashes, holds expire early, also if the follower with the
correct clock takes over. With --control all clocks have the same rate.
"""

import time

from cluster_support import IS_CONTROL, Cluster, run_reproduction, wait_until

PRIMARY_AGES_S = [3, 5, 7]
TTL_S = 4


def main():
    cluster = Cluster(partition_count=1)
    cluster.has_fake_monotonic_clock = True
    (cluster.directory / "clock-3").write_text("+0 x1.0\n" if IS_CONTROL else "+0 x1.05\n")
    cluster.create_cluster().check_command("balance", "pause")
    errors_ms, primary_ids = [], []
    for primary_age_s in PRIMARY_AGES_S:
        cluster.check_command("migrate", 0, "--to", 1)
        cluster.commit_transaction(
            [{"op": "put", "table": "carts", "key": "ada", "row": {}, "ttl_ms": 600_000}], 2
        )
        time.sleep(primary_age_s)
        start_time = time.monotonic()
        cluster.commit_transaction(
            [{"op": "put", "table": "holds", "key": "lamp", "row": {}, "ttl_ms": TTL_S * 1000}], 2
        )
        time.sleep(0.5)
        cluster.kill_servers(1)
        assert wait_until(lambda: cluster.read_row("holds", "lamp", 2) is None, 70, 0.005), (
            "the hold did not expire"
        )
        errors_ms.append(round((time.monotonic() - start_time - TTL_S) * 1000))
        primary_ids.append(cluster.get_status()["partitions"][0]["primary"])
        cluster.start_servers(1)
        cluster.wait_until_ready()
    return (
        min(errors_ms) < 0,
        f"holds of {TTL_S} s expired {errors_ms} ms after their time, under the primaries {primary_ids}",
    )


run_reproduction(main)
