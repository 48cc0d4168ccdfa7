"""One order with a NaN field stops `orders_to_postgres.py` at every start. `--control` writes 1.5 instead."""

import stampede
from local_support import IS_CONTROL, Cluster, Postgres, run_postgres_example, run_reproduction

ORDER_COUNT = 20
RUN_COUNT = 3


def main():
    cluster, postgres = Cluster(), Postgres()
    cluster.run_command("feed", "create", "postgres", "--table", "orders")
    with stampede.Client(cluster.connection_string) as client:
        discount = 1.5 if IS_CONTROL else float("nan")
        client.execute(
            stampede.Transaction().put("orders", "ada", "odd", row={"discount": discount})
        )
        for index in range(ORDER_COUNT):
            client.execute(
                stampede.Transaction().put("orders", f"shopper-{index}", "1", row={"total": index})
            )
    results = [run_postgres_example(cluster, postgres) for _ in range(RUN_COUNT)]
    print(*results[-1].stderr.splitlines()[-4:], sep="\n")
    stored_count = int(postgres.run_query("SELECT count(*) FROM order_events"))
    exit_codes = [result.returncode for result in results]
    message = f"PostgreSQL has {stored_count} of {ORDER_COUNT + 1} changes after runs with exit codes {exit_codes}"
    return stored_count != ORDER_COUNT + 1, message


run_reproduction(main)
