"""The first request of a Python client commits although the first nameserver is silent.

A lookup then takes the resolver's timeout of 5 s. The hosts file stands in for the second nameserver.
With --control, the hosts file is asked first.
"""

import os
import socket
import subprocess
import sys

import stampede
from harness import IS_CONTROL, Cluster, run_reproduction

HOST_NAME, NAMESERVER_IP = "stampede.test.", "127.77.0.1"


def main():
    cluster = Cluster().create_cluster()
    for name, content in {
        "resolv.conf": f"nameserver {NAMESERVER_IP}\noptions attempts:1",
        "nsswitch.conf": "hosts: files dns" if IS_CONTROL else "hosts: dns files",
        "hosts": f"127.0.0.1 {HOST_NAME}",
    }.items():
        (cluster.directory / name).write_text(content + "\n")
        subprocess.run(["mount", "--bind", cluster.directory / name, f"/etc/{name}"], check=True)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_nameserver:
        silent_nameserver.bind((NAMESERVER_IP, 53))
        client = stampede.Client(cluster.get_seeds().replace("127.0.0.1", HOST_NAME))
        outcomes = [execute_write(client) for _ in range(2)]
    assert outcomes[1] == "committed", outcomes
    return outcomes[0] != "committed", f"the outcomes of the first two requests are {outcomes}"


def execute_write(client):
    try:
        client.execute(stampede.Transaction().put("carts", "ada", row={}))
    except stampede.StampedeError as error:
        return error.code
    return "committed"


# The mounts must stay private to this script.
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv, "--in-namespace"])
run_reproduction(main)
