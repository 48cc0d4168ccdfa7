"""A request whose Content-Length exceeds 32 MiB is invited to send its body, and gets a retryable 503 after 60 s.

With --control the whole body of 33 MiB is sent at once.
"""

import json
import time

from access_support import IS_CONTROL, Cluster, run_reproduction

CONTENT_LENGTH = 33 << 20 if IS_CONTROL else 10 << 30


def main():
    cluster = Cluster({}).create_cluster()
    connection = cluster.open_http_connection(timeout_s=90)
    connection.putrequest("POST", "/v1/transactions")
    connection.putheader("Authorization", "Bearer " + cluster.tokens["read-write"])
    connection.putheader("Content-Type", "application/json")
    connection.putheader("Content-Length", str(CONTENT_LENGTH))
    connection.putheader("Expect", "100-continue")
    connection.endheaders()
    start = time.monotonic()
    try:
        connection.send(b" " * min(CONTENT_LENGTH, 33 << 20))
    except OSError as error:
        return (
            False,
            f"the server stopped the upload after {time.monotonic() - start:.1f} s: {error!r}",
        )
    # This skips the response 100.
    response = connection.getresponse()
    duration_s, error = time.monotonic() - start, json.loads(response.read())["error"]
    return (
        response.status != 413 or duration_s > 30,
        f"status {response.status} after {duration_s:.1f} s: {error}",
    )


run_reproduction(main)
