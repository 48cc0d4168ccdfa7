"""Four small deviations, of which only the first is still open. It exits with 1 while any of them exists."""

import http.client
import json
import os
import signal
import time

from limits_support import (
    COMMITTED,
    IS_CONTROL,
    NO_PARTITION,
    BinaryConnection,
    Cluster,
    encode_execute,
    encode_operation,
    get_error_code,
    run_script,
)


def check_malformed_frame(cluster):
    """The connection stays open after a frame that does not decode."""
    with BinaryConnection(cluster, timeout_s=3) as connection:
        is_refused = connection.call_server(NO_PARTITION, b"\1" if IS_CONTROL else b"\x7f")[0] == 2
        time.sleep(2.5)
        try:
            return is_refused and bool(connection.call_server(NO_PARTITION, b"\1"))
        except (OSError, EOFError):
            return False


def check_key_status(cluster):
    """A read-only token reads the outcome under an idempotency key."""
    assert (
        cluster.run_transaction(
            [{"op": "put", "table": "t", "key": "k", "row": {}}], idempotency_key="order-1"
        )["status"]
        == "committed"
    )
    partition = cluster.locate_key("order-1")
    with BinaryConnection(cluster, cluster.find_primary(partition), "read-only") as connection:
        response = connection.call_server(
            partition,
            encode_execute(encode_operation(0, "t" if IS_CONTROL else "$keys", "order-1")),
        )
    return response.startswith(COMMITTED) and b"digest" in response


def check_operation_limit(cluster):
    """4,096 operations are refused under a key and a scope of 1 KiB each."""
    length = 16 if IS_CONTROL else 1024
    operations = [{"op": "delete", "table": "t", "key": str(index)} for index in range(4096)]
    return (
        get_error_code(
            cluster.run_transaction(
                operations, idempotency_key="k" * length, key_scope="s" * length
            )
        )
        == "limit_exceeded"
    )


def check_revoked_token(cluster):
    """A write whose body is sent 5 s after its token was removed commits."""
    body = json.dumps(
        {
            "idempotency_key": "late",
            "operations": [{"op": "put", "table": "t", "key": "late", "row": {}}],
        }
    ).encode()
    connection = cluster.open_connection()
    connection.putrequest("POST", "/v1/transactions")
    for name, value in [
        ("Content-Type", "application/json"),
        ("Content-Length", len(body)),
        ("Authorization", "Bearer " + cluster.read_token("read-write")),
    ]:
        connection.putheader(name, value)
    # The control sends the headers after the reload too.
    if not IS_CONTROL:
        connection.endheaders()
    time.sleep(0.3)
    (cluster.directory / "credentials" / "read-write.token").write_text(os.urandom(16).hex())
    for server in cluster.servers.values():
        os.kill(server["pid"], signal.SIGHUP)
    time.sleep(5)
    try:
        if IS_CONTROL:
            connection.endheaders()
        connection.send(body)
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False


def check_fault():
    with Cluster(has_tls=True) as cluster:
        faults = [
            check.__doc__
            for check in (
                check_malformed_frame,
                check_key_status,
                check_operation_limit,
                check_revoked_token,
            )
            if check(cluster)
        ]
    print(*faults, sep="\n")
    return bool(faults), f"{len(faults)} of 4 checks failed"


run_script(check_fault)
