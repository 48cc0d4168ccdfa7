"""After zone c recovers, the return to a pin in c removes the only copy of another zone. Balancing is paused.

--control leaves balancing on, so that a further move corrects the zones.
"""

import time

from operator_support import IS_CONTROL, run_scenario, wait_until


def check_zones(site):
    servers = site.create_cluster(range(1, 7), 12, zones="abc", repair_delay_ms=2000)

    def get_partitions():
        return site.get_status(servers[:2])["partitions"]

    for partition in range(12):
        site.run_command(servers, "migrate", partition, "--to", 3, "--pin").check_returncode()
    if not IS_CONTROL:
        site.run_command(servers, "balance", "pause").check_returncode()
    for server in servers[2::3]:
        server.kill_process()
    time.sleep(8)
    for server in servers[2::3]:
        server.start_process()
    assert wait_until(
        lambda: all(partition["primary"] == 3 for partition in get_partitions()), 20
    ), "a pin has not returned after 20 s"
    time.sleep(15)
    zones = [
        "".join(sorted("abc"[(server_id - 1) % 3] for server_id in partition["replicas"]))
        for partition in get_partitions()
    ]
    return set(zones) != {"abc"}, f"zones of the pinned partitions: {zones}"


run_scenario(check_zones)
