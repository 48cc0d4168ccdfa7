"""A client that has a token but no ca_file sends the token in clear text to a cluster that requires TLS.

A TCP relay in front of the test's own server records the bytes. With --control the clients have the ca_file.
"""

import os
import socket
import threading

import stampede
from cluster_support import (
    IS_CONTROL,
    Cluster,
    allocate_address,
    create_directory,
    run_program,
    run_reproduction,
)  # fmt: skip


def parse_address(address):
    host, port = address.split(":")
    return host, int(port)


def start_relay(server_address, recorded_bytes):
    """Returns the address of a relay that appends what clients send to recorded_bytes."""
    address = allocate_address()
    listener = socket.create_server(parse_address(address))

    def copy_bytes(source, target, output):
        try:
            while data := source.recv(65536):
                output += data
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept_connections():
        while True:
            client, server = (
                listener.accept()[0],
                socket.create_connection(parse_address(server_address)),
            )
            for arguments in ((client, server, recorded_bytes), (server, client, bytearray())):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return address


def main():
    credentials = create_directory() / "credentials"
    assert (
        run_program("credentials", "--output", credentials, "--hosts", "localhost").returncode == 0
    )
    ca_path, token_path = credentials / "ca.pem", credentials / "admin.token"
    cluster = Cluster(server_arguments=["--credentials", credentials])
    cluster.start_servers()
    cluster.check_command(
        "init", "--partitions", 8, "--ca-file", ca_path, "--token-file", token_path
    )
    token, recorded_bytes = token_path.read_text().split()[0], bytearray()
    relay_address = start_relay(cluster.addresses[1], recorded_bytes)
    if IS_CONTROL:
        os.environ["STAMPEDE_CA_FILE"] = str(ca_path)

    result = run_program(
        "get", "stock", "lamp", "--cluster", relay_address, "--token-file", token_path
    )
    print(f"the command exited with {result.returncode}:", result.stdout, result.stderr)
    command_count = recorded_bytes.count(token.encode())
    try:
        with stampede.Client(relay_address, token=token) as client:
            print("the Python client read", client.get("stock", "lamp"))
    except (stampede.StampedeError, ValueError) as error:
        print("the Python client failed:", error)
    client_count = recorded_bytes.count(token.encode()) - command_count
    return command_count + client_count > 0, (
        f"the admin token crossed the network in clear text {command_count} times from the command, and {client_count} "
        f"times from the Python client"
    )


run_reproduction(main)
