"""`--type available=integer` stores the `25.000` of a tab-separated file as 25. `--control` leaves the flag out."""

import json

from local_support import IS_CONTROL, Cluster, create_directory, run_reproduction

# A spreadsheet with a decimal comma saves these counts with digit groups.
EXPECTED_COUNTS = {"boots": 12, "lamp": 1000, "mug": 25000}


def main():
    cluster, path = Cluster(), create_directory() / "stock.tsv"
    path.write_text("sku\tavailable\nboots\t12\nlamp\t1.000\nmug\t25.000\n")
    type_flags = [] if IS_CONTROL else ["--type", "available=integer"]
    result = cluster.run_command(
        "import",
        path,
        "--table",
        "stock",
        "--key-column",
        "sku",
        "--keep-keys",
        *type_flags,
        check=False,
    )
    print(result.stderr + result.stdout, end="")
    lines = cluster.run_command("scan-table", "stock").stdout.splitlines()
    counts = dict(
        sorted((line["key"], line["row"]["available"]) for line in map(json.loads, lines))
    )
    wrong_count = sum(count != EXPECTED_COUNTS[sku] for sku, count in counts.items())
    has_warning = "warning" in result.stderr
    message = f"exit code {result.returncode}, has_warning={has_warning}, {wrong_count} wrong counts in {counts}"
    return wrong_count > 0 and not has_warning, message


run_reproduction(main)
