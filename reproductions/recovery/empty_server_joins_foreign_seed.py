"""An empty server joins another cluster if the only seed that answers belongs to it.

Its seeds are one production server, which is down for 10 s, and one of staging. With --control production stays up.
"""

import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction, wait_until


def main() -> tuple[bool, str]:
    production, staging = Cluster().create_cluster(), Cluster().create_cluster()
    for name, cluster in (("production", production), ("staging", staging)):
        cluster.commit_transaction(
            [{"op": "put", "table": "settings", "key": "cluster", "row": {"name": name}}]
        )
    if not IS_CONTROL:
        production.stop_servers()
    # The seeds still list a retired server 9, whose address staging now uses.
    production.addresses[9] = staging.addresses[1]
    server_ids, production.server_ids = production.server_ids, [1, 9]
    production.start_servers(4)
    production.server_ids = server_ids
    if not IS_CONTROL:
        time.sleep(10)
        production.start_servers()
    assert wait_until(lambda: production.check_probe(1), 20), "production was not ready within 20 s"
    wait_until(lambda: not production.is_running(4) or production.check_probe(4), 15)
    if not production.check_probe(4):
        return False, f"server 4 serves no cluster: {production.read_log(4)[-300:]}"
    row = production.read_row("settings", "cluster", server_id=4)
    return row != {"name": "production"}, f"the new production server returns {row}"


run_reproduction(main)
