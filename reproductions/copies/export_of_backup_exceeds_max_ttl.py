"""The export of a continuous backup gives a row a longer `ttl_ms` than its write, so `import` refuses the whole file.

--control writes the row with a lifetime of 99 years instead of the maximum of 100.
"""

import time

from copy_support import (
    IS_CONTROL,
    Cluster,
    ContinuousBackup,
    create_directory,
    parse_rows,
    run_binary,
    run_reproduction,
)

TTL_MS = (99 if IS_CONTROL else 100) * 365 * 24 * 3600 * 1000


def main():
    source, target = (Cluster(partition_count=4).create_cluster() for _ in range(2))
    directory = create_directory()
    backup = ContinuousBackup(source, directory / "backup").start_process()
    backup.wait_for_cut()
    time.sleep(1)
    orders = [
        {"op": "put", "table": "orders", "key": f"shopper-{index}", "row": {}}
        for index in range(100)
    ]
    source.commit_transaction(orders)
    time.sleep(2)
    source.commit_transaction(
        [{"op": "put", "table": "coupons", "key": "shopper-0", "row": {}, "ttl_ms": TTL_MS}]
    )
    backup.wait_for_cut()
    backup.stop_process()
    export = run_binary("export", "--input", backup.output, "--output", directory / "rows.jsonl")
    assert export.returncode == 0, export.stderr
    exported_ttl_ms = parse_rows((directory / "rows.jsonl").read_text())[
        "coupons", "shopper-0", ""
    ]["ttl_ms"]
    result = target.run_command("import", directory / "rows.jsonl")
    print(result.stdout + result.stderr)
    imported_count = len(target.check_command("export").splitlines())
    return imported_count < 101, (
        f"the exported ttl_ms exceeds that of the write by {exported_ttl_ms - TTL_MS} ms; import exited with "
        f"{result.returncode} and stored {imported_count} of 101 rows"
    )


run_reproduction(main)
