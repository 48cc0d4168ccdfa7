"""Faults that replace a server's machine or its binary, by the steps of the manual."""

import signal
import time

from audit.commands import complete_command
from audit.faults import Injector
from audit.local_cluster import wait_until


def replace_dead_machine(injector: Injector) -> None:
    """Kill a server, and start one with a new id and an empty disk at its address."""
    cluster, server = injector.cluster, injector.rng.choice(injector.servers)
    old_id = server.server_id
    server.stop_process()
    time.sleep(injector.rng.choice([0, 2]))
    server.replace_machine(max(other.server_id for other in injector.servers) + 1)
    wait_until(lambda: old_id not in cluster.get_server_ids(), f"server {old_id} is not listed")


def replace_drained_machine(injector: Injector) -> None:
    """Drain, stop and remove a server, with interrupted commands, and then add a new one."""
    cluster, server = injector.cluster, injector.rng.choice(injector.servers)
    old_id = server.server_id

    def try_removal() -> bool:
        cluster.run_command("drain", str(old_id), "--remove")
        return old_id not in cluster.get_server_ids()

    complete_command(cluster, "drain", str(old_id))
    server.stop_process(signal.SIGTERM)
    wait_until(try_removal, f"server {old_id} is removed")
    server.replace_machine(max(other.server_id for other in injector.servers) + 1)


def upgrade_after_crash(injector: Injector) -> None:
    """Kill all servers, and start them with the audited binary."""
    for server in injector.servers:
        server.install_binary(injector.cluster.binary)
    injector.kill_all_servers()
