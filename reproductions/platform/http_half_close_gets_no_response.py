"""An HTTP client that calls shutdown(SHUT_WR) after a complete request gets no response.

--control leaves out the shutdown call.
"""

import json
import socket
import uuid

from cluster_support import IS_CONTROL, Cluster, run_test

REQUEST_COUNT = 20


def send_raw_request(cluster, request):
    """Returns the status line of the response, which is empty if the server closed without one."""
    host, port = cluster.get_http_address(1).split(":")
    with socket.create_connection((host, int(port)), timeout=10) as connection:
        connection.sendall(request.encode())
        if not IS_CONTROL:
            connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").readline()


def test_half_close():
    with Cluster() as cluster:
        cluster.start_cluster()
        unanswered_count = applied_count = 0
        for index in range(REQUEST_COUNT):
            target = {"table": "orders", "key": str(index)}
            body = json.dumps(
                {
                    "operations": [{"op": "put", **target, "row": {"total": 1}}],
                    "idempotency_key": uuid.uuid4().hex,
                }
            )
            headers = (
                f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
            )
            if not send_raw_request(
                cluster, f"POST /v1/transactions HTTP/1.1\r\n{headers}\r\n\r\n{body}"
            ):
                unanswered_count += 1
                applied_count += (
                    cluster.commit_transaction([{"op": "get", **target}])[0]["row"] is not None
                )
        probe = "GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n"
        unanswered_probe_count = sum(
            not send_raw_request(cluster, probe) for _ in range(REQUEST_COUNT)
        )
    return unanswered_count + unanswered_probe_count > 0, (
        f"no response to {unanswered_count} of {REQUEST_COUNT} writes ({applied_count} of those committed) "
        f"and to {unanswered_probe_count} of {REQUEST_COUNT} requests for /readyz"
    )


run_test(test_half_close)
