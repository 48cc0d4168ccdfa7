"""`standby unfence --force` does nothing on a source that an unplanned promotion has not reached.

The source is killed, and the standby is promoted with --source-stopped. It commits orders under UUID keys and is
destroyed. The source restarts, and `unfence --force` runs, as docs/standby.md says for any promotion. The command
succeeds, but the successor's committed keys are `aborted` or commit again, and the feed is not suspended.
With --control, `standby fence` runs first.
"""

import time
import uuid

import stampede
from standby_support import CLUSTER_NAME, IS_CONTROL, Cluster, run_reproduction

KEY_COUNT = 10


def create_uuid_key():
    random_bits = uuid.uuid4().int & (1 << 62) - 1
    value = time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | random_bits
    return stampede.IdempotencyKey(str(uuid.UUID(int=value)), scope="")


def place_order(client, key):
    """Returns whether the order has committed."""
    try:
        client.execute(stampede.Transaction().put("orders", "ada", row={}), idempotency_key=key)
    except stampede.KeyExpiredError:
        return False
    return True


def main():
    source, standby = (Cluster(name=CLUSTER_NAME).create_cluster() for _ in range(2))
    source.check_command("feed", "create", "orders", "--table", "orders")
    follower = standby.start_follower(source)
    assert standby.wait_for_cut()
    source.stop_servers()
    follower.kill()
    standby.check_command("standby", "promote", "--source-stopped")
    client = stampede.Client(standby.get_seeds())
    keys = [create_uuid_key() for _ in range(2 * KEY_COUNT)]
    assert all(place_order(client, key) for key in keys)
    standby.destroy_cluster()

    source.start_servers()
    source.wait_until_ready()
    if IS_CONTROL:
        source.check_command("standby", "fence")
    output = source.check_command("standby", "unfence", "--force")
    client = stampede.Client(source.get_seeds())
    statuses = [client.get_status(idempotency_key=key).status for key in keys[:KEY_COUNT]]
    repeated_count = sum(place_order(client, key) for key in keys[KEY_COUNT:])
    try:
        client.read_feed("orders")
        is_suspended = False
    except stampede.FeedSuspendedError:
        is_suspended = True
    return "aborted" in statuses or repeated_count > 0 or not is_suspended, (
        f"the command printed {output.strip()!r}; {statuses.count('aborted')} of {KEY_COUNT} "
        f"committed keys are aborted, {repeated_count} of {KEY_COUNT} have committed again, "
        f"and is_suspended is {is_suspended}"
    )


run_reproduction(main)
