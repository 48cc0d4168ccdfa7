"""With --credentials, HTTP requests fail without end for the primaries of a server that accepts no connection.

--cut-link instead drops all packets between servers 1 and 3 of a running cluster.
--control runs the same fault without credentials. --no-fault keeps the credentials and leaves the fault out.
"""

import http.client
import json
import os
import ssl
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import stampede
from operator_support import (
    BINARY,
    HTTP_PORT,
    IS_CONTROL,
    PORT,
    Server,
    cut_link,
    enter_network_namespace,
    log_message,
    run_scenario,
    summarize_status,
)

WRITE_COUNT = 40


def enable_credentials(site):
    directory = site.directory / "credentials"
    hosts = ",".join(f"{site.prefix}.{index}" for index in (1, 2, 3))
    subprocess.run(
        [BINARY, "credentials", "--output", directory, "--hosts", hosts],
        check=True,
        capture_output=True,
    )
    os.environ.update(
        STAMPEDE_CA_FILE=str(directory / "ca.pem"),
        STAMPEDE_TOKEN_FILE=str(directory / "admin.token"),
    )
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    headers = {
        "Content-Type": "application/json",
        "Authorization": "Bearer " + (directory / "read-write.token").read_text().strip(),
    }

    def send_request(server, method, path, body=None, timeout_s=10):
        connection = http.client.HTTPSConnection(
            server.host, HTTP_PORT, timeout=timeout_s, context=context
        )
        try:
            connection.request(method, path, body and json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read().decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    Server.send_request = send_request
    return {"credentials": directory}


def check_gateway(site):
    site.has_group_ids = True
    servers = site.create_cluster([1, 2, 3], 32, **({} if IS_CONTROL else enable_credentials(site)))
    client = stampede.Client(",".join(server.address for server in servers))

    def write_http(index):
        reply = servers[0].run_transaction(
            [{"op": "put", "table": "orders", "key": str(index), "row": {"total": 1}}],
            timeout_ms=3000,
        )
        return reply.get("error", {}).get("code", "committed")

    def write_native(index):
        try:
            client.execute(stampede.Transaction().put("native", str(index), row={"total": 1}))
            return "committed"
        except stampede.StampedeError as error:
            return type(error).__name__

    assert set(map(write_http, range(WRITE_COUNT))) == {"committed"}
    if "--cut-link" in sys.argv:
        cut_link(servers[0], servers[2])
    elif "--no-fault" not in sys.argv:
        servers[2].stop_process()
        rule = f"table ip faults {{ chain input {{ type filter hook input priority 0; ip daddr {servers[2].host} tcp dport {PORT} drop; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
        servers[2].start_process()
    for _ in range(3):
        time.sleep(4)
        with ThreadPoolExecutor(WRITE_COUNT) as pool:
            http_counts, native_counts = (
                Counter(pool.map(write_row, range(WRITE_COUNT)))
                for write_row in (write_http, write_native)
            )
        log_message("HTTP at server 1:", dict(http_counts), "native:", dict(native_counts))
    log_message(
        summarize_status(site.get_status(servers[1:2])),
        "/servingz:",
        servers[0].get_probe("/servingz"),
    )
    failure_count = WRITE_COUNT - http_counts["committed"]
    return failure_count > 0, f"{failure_count} of {WRITE_COUNT} HTTP writes fail at server 1"


enter_network_namespace()
run_scenario(check_gateway)
