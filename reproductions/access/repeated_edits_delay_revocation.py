"""A removed token stays valid for as long as principals.toml is edited at least every two seconds.

With --control the file is not edited after the removal.
"""

import time

from access_support import IS_CONTROL, Cluster, run_reproduction

EDIT_INTERVAL_S, DURATION_S = 1.5, 30


def main():
    cluster = Cluster({"leaked": 'tables.stock = ["read", "write"]'}).create_cluster()
    write = [{"op": "put", "table": "stock", "key": "lamp", "row": {}}]
    cluster.commit_transaction("leaked", write)
    principals = {}
    cluster.write_principals(principals)
    removal_time, accepted_s = time.monotonic(), 0
    while time.monotonic() - removal_time < DURATION_S:
        time.sleep(EDIT_INTERVAL_S)
        sent_s = time.monotonic() - removal_time
        if cluster.run_transaction("leaked", write)["status"] != "committed":
            break
        accepted_s = sent_s
        if not IS_CONTROL:
            principals[f"service-{len(principals)}"] = 'tables.stock = ["read"]'
            cluster.write_principals(principals)
    return (
        accepted_s > 6,
        f"the removed token still committed {accepted_s:.1f} s after its removal (limit 5 s)",
    )


run_reproduction(main)
