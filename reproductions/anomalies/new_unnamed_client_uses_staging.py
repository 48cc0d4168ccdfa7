"""A client without NAME@ starts during a restart of its cluster, and one of its four addresses now belongs to staging. It
commits there, and stays there after its own three servers have returned. With --control the string has NAME@.
"""

import time

import stampede
from cluster_support import IS_CONTROL, Cluster, run_reproduction

ORDER_COUNT = 5


def write_orders(client, prefix):
    """Returns the keys of the acknowledged orders."""
    keys = []
    for key in (f"{prefix}-{index}" for index in range(ORDER_COUNT)):
        transaction = stampede.Transaction()
        transaction.insert("orders", key, row={"quantity": 1})
        try:
            client.execute(transaction, timeout=2)
            keys.append(key)
        except stampede.StampedeError as error:
            print(f"{key}: {error.code}")
        time.sleep(1)
    return keys


def main():
    production, staging = (
        Cluster(name="5e1f09c3").create_cluster(),
        Cluster(name="0badcafe").create_cluster(),
    )
    seeds = f"{production.get_connection_string()},{staging.addresses[1]}"
    production.kill_servers()
    try:
        client = stampede.Client(seeds if IS_CONTROL else seeds.split("@")[1])
    except (ValueError, stampede.InvalidRequestError) as error:
        return False, f"the connection string was refused, so 0 orders are lost: {error}"
    early_keys = write_orders(client, "during-restart")
    production.start_servers()
    production.wait_until_ready()
    time.sleep(10)
    late_keys = write_orders(client, "after-restart")
    early_count, late_count = (
        sum(production.read_row("orders", key) is None for key in keys)
        for keys in (early_keys, late_keys)
    )
    return early_count + late_count > 0, (
        f"production lacks {early_count} of {len(early_keys)} orders that were acknowledged during its restart, and "
        f"{late_count} of {len(late_keys)} from 10 s after it"
    )


run_reproduction(main)
