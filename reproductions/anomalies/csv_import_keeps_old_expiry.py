"""A CSV import with neither --merge nor --replace keeps a stored row's expiry time without a word, so the imported row
vanishes. With --control the import has --replace.
"""

import time

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def main():
    cluster = Cluster().create_cluster()
    cluster.commit_transaction(
        [{"op": "put", "table": "prices", "key": "lamp", "row": {"price": 20}, "ttl_ms": 5000}]
    )
    path = cluster.directory / "prices.csv"
    path.write_text("sku,price\nlamp,25\n")
    arguments = [
        "--table",
        "prices",
        "--key-column",
        "sku",
        "--keep-keys",
        *(["--replace"] if IS_CONTROL else []),
    ]
    result = cluster.run_command("import", path, *arguments)
    print(result.stdout, result.stderr)
    time.sleep(6)
    missing_count = int(cluster.read_row("prices", "lamp") is None)
    is_reported = result.returncode != 0 or "warning" in result.stderr
    return missing_count > 0 and not is_reported, (
        f"import exited with {result.returncode}, and {missing_count} of 1 imported rows have expired 6 s later"
    )


run_reproduction(main)
