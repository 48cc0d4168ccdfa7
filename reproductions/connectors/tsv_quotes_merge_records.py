"""A cell that starts with a quote and a later inch mark merge three records. `--control` omits the first quote."""

import json

from local_support import IS_CONTROL, Cluster, create_directory, run_reproduction

EXPECTED_COUNTS = {"cable": 7, "lamp": 40, "monitor": 3, "mug": 11}


def main():
    cluster, path = Cluster(), create_directory() / "stock.tsv"
    first_name = "Pro cable" if IS_CONTROL else '"Pro cable'
    path.write_text(
        f'sku\tname\tavailable\ncable\t{first_name}\t7\nlamp\tLamp\t40\nmonitor\tMonitor 27"\t3\nmug\tMug\t11\n'
    )
    result = cluster.run_command(
        "import", path, "--table", "stock", "--key-column", "sku", "--keep-keys", check=False
    )
    print(result.stderr + result.stdout, end="")
    lines = cluster.run_command("scan-table", "stock").stdout.splitlines()
    counts = dict(
        sorted((line["key"], line["row"]["available"]) for line in map(json.loads, lines))
    )
    is_silent = result.returncode == 0 and "warning" not in result.stderr
    return (
        is_silent and counts != EXPECTED_COUNTS,
        f"is_silent={is_silent}, {len(counts)} of 4 rows: {counts}",
    )


run_reproduction(main)
