"""After an unplanned promotion, `standby unfence --force` continues below the versions of the successor.

A source has had a lossy recovery, so its log is ahead of the clock. It is killed, and its standby is promoted
OUTAGE_S later and commits orders. The source restarts and is fenced. The successor is destroyed, and
`unfence --force` opens the source. Its new versions and feed positions are below those of the successor.
With --control the source is fenced before it is killed.
"""

import time

import stampede
from standby_support import CLUSTER_NAME, IS_CONTROL, Cluster, run_reproduction

OUTAGE_S = 15
ORDER_COUNT = 20


def place_orders(client, prefix):
    """Returns the versions of ORDER_COUNT new rows of one partition."""
    versions = []
    for index in range(ORDER_COUNT):
        name = f"{prefix}-{index}"
        client.execute(stampede.Transaction().put("orders", "ada", name, row={}))
        versions.append(
            client.execute(stampede.Transaction().get("orders", "ada", name)).results[0].version
        )
    return versions


def read_positions(client):
    """Resumes the suspended feed, and returns the positions of its changes."""
    cursor, positions = None, []
    while True:
        try:
            page = client.read_feed("orders", cursor)
        except stampede.FeedSuspendedError:
            client.resume_feed("orders")
            continue
        cursor = page.cursor
        positions += [change.position for change in page.changes]
        if len(positions) >= ORDER_COUNT:
            return positions


def main():
    source, standby = (Cluster(name=CLUSTER_NAME).create_cluster() for _ in range(2))
    source.stop_servers(2, 3)
    source.erase_disks(2, 3)
    source.start_servers(2, 3)
    source.wait_until_ready(path="/healthz")
    source.check_command("recover", "--accept-data-loss", "--yes")
    source.wait_until_ready()
    source.check_command("feed", "create", "orders", "--table", "orders")
    follower = standby.start_follower(source)
    if IS_CONTROL:
        source.check_command("standby", "fence")
    assert standby.wait_for_cut()
    source.stop_servers()
    follower.kill()
    time.sleep(OUTAGE_S)
    standby.check_command("standby", "promote", "--source-stopped")
    client = stampede.Client(standby.get_seeds())
    lost_versions, lost_positions = place_orders(client, "lost"), read_positions(client)

    source.start_servers()
    source.wait_until_ready()
    source.check_command("standby", "fence")
    standby.destroy_cluster()
    source.check_command("standby", "unfence", "--force")
    client = stampede.Client(source.get_seeds())
    versions, positions = place_orders(client, "new"), read_positions(client)
    low_version_count = sum(version <= max(lost_versions) for version in versions)
    low_position_count = sum(position <= max(lost_positions) for position in positions)
    return low_version_count + low_position_count > 0, (
        f"of {ORDER_COUNT} new orders, {low_version_count} have a version and {low_position_count} "
        f"a feed position below the successor's; first version {versions[0]}, "
        f"last version of the successor {lost_versions[-1]}"
    )


run_reproduction(main)
