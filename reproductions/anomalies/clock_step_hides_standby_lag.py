"""One server's wall clock is an hour ahead for 2 s. Afterward the lag of a standby whose following process is dead,
and the age of a backup whose cluster is dead, are reported as 0. With --control no clock changes.
"""

import subprocess
import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    allocate_address,
    parse_metric,
    run_program,
    run_reproduction,
    send_http_request,
    spawn_process,
    start_standby,
    wait_until,
)  # fmt: skip

OUTAGE_S = 15


def main():
    source = Cluster(name="5e1f09c3")
    source.set_clock_offset(3, 0)
    source.create_cluster()
    standby = Cluster(name="5e1f09c3").create_cluster()
    follower = start_standby(source, standby)
    backup_directory, metrics_address = source.directory / "backup", allocate_address()
    command = source.build_command(
        "backup", "--follow", "--output", backup_directory, "--metrics-address", metrics_address
    )
    spawn_process(command, stderr=subprocess.DEVNULL)
    assert wait_until(
        lambda: run_program("export", "--input", backup_directory).returncode == 0, 30, 0.3
    )
    if not IS_CONTROL:
        source.set_clock_offset(3, 3600)
    time.sleep(2)
    source.set_clock_offset(3, 0)
    time.sleep(4)

    follower.kill()
    for index in range(OUTAGE_S):
        source.put_row("orders", f"order-{index}", {"quantity": 1})
        time.sleep(1)
    standby_lag_s = max(
        value
        for server_id in standby.server_ids
        for value in parse_metric(
            standby.send_request("GET", "/metrics", server_id=server_id)[1],
            "stampede_standby_lag_seconds",
        )
    )
    print(standby.check_command("standby", "status"))
    source.kill_servers()
    kill_time = time.monotonic()
    print(standby.check_command("standby", "promote", "--source-stopped"))
    lost_count = OUTAGE_S - standby.check_command("export").count('"orders"')
    time.sleep(max(0, kill_time + OUTAGE_S - time.monotonic()))
    [backup_age_s] = parse_metric(
        send_http_request(metrics_address, "GET", "/metrics")[1], "stampede_backup_age_seconds"
    )
    return min(standby_lag_s, backup_age_s) < OUTAGE_S / 2, (
        f"after {OUTAGE_S} s without a following process the standby's lag is {standby_lag_s:.1f} s, and its promotion "
        f"loses {lost_count} orders; after {OUTAGE_S} s without a cluster the backup's age is {backup_age_s:.1f} s"
    )


run_reproduction(main)
