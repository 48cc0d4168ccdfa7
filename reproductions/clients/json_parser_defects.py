"""The JSON parser refuses one legal map, so that its export cannot be imported, and accepts inapplicable or mistyped fields.

With --control the map has an ordinary field name, and the invalid requests have an unknown field.
"""

import stampede
from client_support import IS_CONTROL, Cluster, run_main

FIELD_NAME = "colour" if IS_CONTROL else "$serde_json::private::RawValue"
ROW_ADDRESS = {"table": "carts", "key": "ada"}


def main():
    defects = []
    with Cluster() as cluster, stampede.Client(cluster.addresses) as client:
        row = {"options": {FIELD_NAME: "red"}}
        transaction_id = client.execute(
            stampede.Transaction().put(**ROW_ADDRESS, row=row)
        ).transaction_id
        _, reply = cluster.send_request(
            "POST",
            "/v1/transactions",
            {"idempotency_key": "put", "operations": [{"op": "put", **ROW_ADDRESS, "row": row}]},
        )
        if reply["status"] != "committed":
            defects.append(f"put over HTTP: {reply['error']['message']}")
        result = cluster.run_command("import", "-", input_text=cluster.run_command("export").stdout)
        if result.returncode != 0:
            defects.append(f"import of the export: {result.stderr.strip()}")
        invalid_requests = (
            {"unknown field": ("", {"operations": [{"op": "get", **ROW_ADDRESS}], "scope": "ada"})}
            if IS_CONTROL
            else {
                "key_scope with transaction_id": (
                    "/status",
                    {"transaction_id": transaction_id, "key_scope": "ada", "key_retention_ms": 1},
                ),
                "an object as op": ("", {"operations": [{"op": {"get": None}, **ROW_ADDRESS}]}),
                "an array as the request": (
                    "",
                    [None, None, None, None, [{"op": "get", **ROW_ADDRESS}]],
                ),
            }
        )
        for name, (suffix, body) in invalid_requests.items():
            if cluster.send_request("POST", "/v1/transactions" + suffix, body)[0] != 400:
                defects.append(f"accepted {name}")
    return bool(defects), f"{len(defects)} defects: {defects}"


run_main(main)
