"""`feed read | consumer` acknowledges lines that the consumer never reads, because it fails at its first change.

With `--control`, the consumer does not fail.
"""

import json
import subprocess
import sys

import stampede
from local_support import BINARY, IS_CONTROL, Cluster, run_reproduction, spawn_process

ORDER_COUNT = 200
CONSUMER = """
import sys, time
for line in open(0, "rb", buffering=0):
    sys.stdout.buffer.write(line)
    if sys.argv[1] == "True":
        time.sleep(1)  # The timeout of a request to the warehouse.
        sys.exit(1)
"""


def main():
    cluster = Cluster()
    cluster.run_command("feed", "create", "fulfilment", "--table", "orders")
    with stampede.Client(cluster.connection_string) as client:
        for index in range(ORDER_COUNT):
            client.execute(
                stampede.Transaction().put("orders", f"shopper-{index}", "1", row={"state": "paid"})
            )
    reader = spawn_process(
        [BINARY, "feed", "read", "fulfilment"], env=cluster.environment, stdout=subprocess.PIPE
    )
    command = [sys.executable, "-c", CONSUMER, not IS_CONTROL]
    consumer = spawn_process(command, stdin=reader.stdout, stdout=subprocess.PIPE, text=True)
    reader.stdout.close()
    first_lines = consumer.communicate(timeout=60)[0].splitlines()
    exit_code = reader.wait(60)
    second_lines = cluster.run_command("feed", "read", "fulfilment").stdout.splitlines()
    missing_count = ORDER_COUNT - len(
        {json.loads(line)["key"] for line in first_lines + second_lines}
    )
    message = (
        f"the consumer read {len(first_lines)} changes and its restart {len(second_lines)}, so {missing_count} of "
        f"{ORDER_COUNT} are lost; `feed read` exited with {exit_code}"
    )
    return missing_count > 0, message


run_reproduction(main)
