"""TCP relays in front of the servers of a cluster without TLS, which can change one byte in transit."""

import contextlib
import socket
import threading


class CorruptingLinks:
    """Must be created before the servers start. Each server listens on 127.0.0.2, and advertises its relay."""

    def __init__(self, cluster, server_ids):
        self.lock, self.remaining_match_count, self.patterns = threading.Lock(), 0, (b"", b"")
        for server_id in server_ids:
            cluster.allocate_addresses(server_id)
            port = int(cluster.addresses[server_id].split(":")[1])
            cluster.listen_arguments[server_id] = [
                "--listen",
                f"127.0.0.2:{port}",
                "--advertise-host",
                "127.0.0.1",
            ]
            listener = socket.create_server(("127.0.0.1", port))
            threading.Thread(
                target=self.accept_connections, args=(listener, port), daemon=True
            ).start()

    def corrupt_match(self, match_number, original, replacement):
        """Replaces original once, in the match_number-th packet that holds it from now on."""
        self.patterns, self.remaining_match_count = (original, replacement), match_number

    def accept_connections(self, listener, port):
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.2", port))
            except OSError:
                client.close()
                continue
            for pair in ((client, server), (server, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    def copy_bytes(self, source, target):
        try:
            while data := source.recv(1 << 18):
                with self.lock:
                    if self.remaining_match_count > 0 and self.patterns[0] in data:
                        self.remaining_match_count -= 1
                        if self.remaining_match_count == 0:
                            data = data.replace(*self.patterns, 1)
                target.sendall(data)
        except OSError:
            pass
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
