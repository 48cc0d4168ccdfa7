"""A new client without NAME@ has two addresses, of which one now belongs to staging. It starts during a restart of
production, and commits on staging. With --control the string has NAME@.
"""

from cluster_support import IS_CONTROL, Cluster, run_program, run_reproduction


def main():
    production = Cluster(partition_count=2, name="5e1f09c3").create_cluster()
    staging = Cluster(partition_count=2, name="0badcafe").create_cluster()
    seeds = "5e1f09c3@" * IS_CONTROL + f"{production.addresses[1]},{staging.addresses[1]}"
    production.kill_servers()
    result = run_program("put", "orders", "first", "{}", "--cluster", seeds)
    is_misplaced = staging.read_row("orders", "first") is not None
    return (
        is_misplaced,
        f"put exited with {result.returncode}; staging has the order: {is_misplaced}",
    )


run_reproduction(main)
