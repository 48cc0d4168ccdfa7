"""A new client whose seeds span two clusters writes to whichever answers first, without an error.

Each client has the three production addresses and one of staging, at every index in turn. With --control staging is stopped.
"""

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction

CLIENT_COUNT = 60


def main() -> tuple[bool, str]:
    production, staging = Cluster().create_cluster(), Cluster().create_cluster()
    if IS_CONTROL:
        staging.stop_servers()
    committed_keys = []
    for index in range(CLIENT_COUNT):
        seeds = list(production.addresses.values())
        seeds.insert(index % 4, staging.addresses[1])
        try:
            with stampede.Client(",".join(seeds)) as client:
                client.execute(
                    stampede.Transaction().insert("orders", f"order-{index}", row={"lamp": 1})
                )
            committed_keys.append(f"order-{index}")
        except stampede.StampedeError as error:
            assert not IS_CONTROL, f"client {index} failed: {error}"
    missing_count = sum(production.read_row("orders", key) is None for key in committed_keys)
    return (
        missing_count > 0,
        f"{missing_count} of {len(committed_keys)} acknowledged orders are missing from production",
    )


run_reproduction(main)
