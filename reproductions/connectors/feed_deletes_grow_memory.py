"""At the memory limit, deleting all small rows of a feed's table raises the memory, and the refusal continues.

The feed has no consumer. With --control there is no feed.
"""

from common import IS_CONTROL, check_command, create_cluster, run_reproduction
from support import get_error_code, wait_until

MEMORY_LIMIT_MIB = 256
MAX_TRANSACTION_COUNT = 3000


def reproduce():
    with create_cluster(
        durability="memory", server_arguments=["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"]
    ) as cluster:

        def put_rows(table, key):
            puts = [
                {"op": "put", "table": table, "key": key, "sort_key": str(index), "row": {}}
                for index in range(4000)
            ]
            return get_error_code(cluster.run_transaction(puts, timeout_ms=500))

        assert any(
            put_rows("leases", str(index)) == "out_of_memory"
            for index in range(MAX_TRANSACTION_COUNT)
        ), "the memory limit was not reached"
        if not IS_CONTROL:
            check_command(cluster, "feed", "create", "audit", "--table", "leases")
        result = cluster.run_command(
            "archive",
            "leases",
            "--if",
            '{"exists": true}',
            "--output-directory",
            str(cluster.directory / "archive"),
        )
        if "out_of_memory" in result.stderr:
            return True, f"the deletions were refused: {result.stderr.strip()}"
        assert result.returncode == 0, result.stderr
        accepts_writes = wait_until(lambda: put_rows("orders", "ann") == "committed", 20)
        return not accepts_writes, (
            f"with no row left, accepts_writes={accepts_writes} and the resident memory is {cluster.read_memory_mib(1)} of {MEMORY_LIMIT_MIB} MiB"
        )


run_reproduction(reproduce)
