"""The commands of docs/guides/undoing-a-bad-update.md skip prices that a job has removed or set to NaN.

With jq 1.6 they also turn a whole float into an integer. With --control the job writes ordinary wrong prices.
"""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import stampede
from backup_support import (
    BINARY,
    IS_CONTROL,
    Cluster,
    ContinuousBackup,
    create_directory,
    format_time,
    get_time_us,
    run_reproduction,
)

REMOVED = object()
# The price of each product before and after the job.
PRICES = (
    {"boots": (89.5, 8.95), "lamp": (25, 2)}
    if IS_CONTROL
    else {"boots": (89.5, float("nan")), "hat": (12.5, REMOVED), "lamp": (25.0, 2.5)}
)


def main():
    assert shutil.which("jq"), "the guide needs jq"
    cluster, directory = Cluster().create_cluster(), create_directory()
    backup = ContinuousBackup(cluster, directory / "backup").start_process()
    client = stampede.Client(cluster.get_seeds())
    backup.wait_for_cut()
    for key, (price, _) in PRICES.items():
        client.execute(
            stampede.Transaction().put("products", key, row={"price": price, "available": 5})
        )
    time.sleep(0.1)
    before = format_time(get_time_us())
    time.sleep(0.1)
    for key, (_, price) in PRICES.items():
        change = {"remove": ["price"]} if price is REMOVED else {"set": {"price": price}}
        client.execute(stampede.Transaction().update("products", key, **change))
    time.sleep(0.1)
    after = format_time(get_time_us())
    backup.wait_for_cut()

    guide = Path(os.environ["STAMPEDE_CHECKOUT"], "docs/guides/undoing-a-bad-update.md").read_text()
    (directory / "stampede").symlink_to(BINARY)
    environment = os.environ | {
        "PATH": f"{directory}:{os.environ['PATH']}",
        "STAMPEDE_CLUSTER": cluster.get_seeds(),
        "BACKUP": str(directory / "backup"),
        "BEFORE": before,
        "AFTER": after,
    }
    script = "\n".join(re.findall(r"```sh\n(.*?)```", guide, re.DOTALL))
    result = subprocess.run(["bash", "-c", script], cwd=directory, env=environment, timeout=60)
    found = {key: client.get("products", key).get("price") for key in PRICES}
    wrong = {key: price for key, price in found.items() if repr(price) != repr(PRICES[key][0])}
    return (
        bool(wrong),
        f"the guide exited with {result.returncode} and left {len(wrong)} of {len(PRICES)} prices wrong: {wrong}",
    )


run_reproduction(main)
