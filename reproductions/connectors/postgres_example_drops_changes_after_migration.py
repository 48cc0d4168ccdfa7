"""A restored cluster is copied by `export | import`, and `orders_to_postgres.py` drops the new cluster's changes.

`--control` leaves the restore out.
"""

import stampede
from local_support import (
    IS_CONTROL,
    Cluster,
    Postgres,
    create_directory,
    run_postgres_example,
    run_reproduction,
)

ORDER_COUNT = 200


def write_orders(cluster, order_id):
    with stampede.Client(cluster.connection_string) as client:
        for index in range(ORDER_COUNT):
            client.execute(
                stampede.Transaction().put(
                    "orders", f"shopper-{index}", order_id, row={"total": index}
                )
            )


def count_events(postgres, order_id):
    return int(
        postgres.run_query(f"SELECT count(*) FROM order_events WHERE order_id = '{order_id}'")
    )


def main():
    source, postgres = Cluster(partition_count=8), Postgres()
    if not IS_CONTROL:
        backup_path = create_directory() / "shop.backup"
        source.run_command("put", "stock", "lamp", '{"available": 1}')
        source.run_command("backup", "--output", backup_path)
        source.stop_servers()
        source = Cluster(partition_count=8)
        source.run_command("restore", "--input", backup_path)
    source.run_command("feed", "create", "postgres", "--table", "orders")
    write_orders(source, "before")
    run_postgres_example(source, postgres)
    if count_events(postgres, "before") != ORDER_COUNT:
        raise RuntimeError("the example did not copy the changes of the source")

    target = Cluster(partition_count=16)
    target.run_command("import", "-", input=source.run_command("export").stdout)
    source.stop_servers()
    target.run_command("feed", "create", "postgres", "--table", "orders")
    write_orders(target, "after")
    result = run_postgres_example(target, postgres)
    stored_count = count_events(postgres, "after")
    queued_count = len(target.run_command("feed", "read", "postgres").stdout.splitlines())
    message = (
        f"of {ORDER_COUNT} changes in the new cluster, PostgreSQL has {stored_count} and the feed still has "
        f"{queued_count}; the example exited with {result.returncode}"
    )
    return stored_count + queued_count < ORDER_COUNT, message


run_reproduction(main)
