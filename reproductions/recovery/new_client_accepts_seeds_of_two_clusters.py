"""A new client whose seeds span two clusters writes to the other one while its own is down.

Each client has the three production addresses and one of staging, at every index in turn. With --control staging is stopped instead.
"""

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction, wait_until

CLIENT_COUNT = 4


def main() -> tuple[bool, str]:
    production, staging = Cluster().create_cluster(), Cluster().create_cluster()
    (staging if IS_CONTROL else production).stop_servers()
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
    if not IS_CONTROL:
        production.start_servers()
    assert wait_until(lambda: production.check_probe(1), 20), "production was not ready within 20 s"
    missing_count = sum(production.read_row("orders", key) is None for key in committed_keys)
    return (
        missing_count > 0,
        f"{missing_count} of {len(committed_keys)} acknowledged orders are missing from production",
    )


run_reproduction(main)
