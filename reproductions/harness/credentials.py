"""A cluster with TLS, tokens and principals."""

import copy
import http.client
import secrets
import ssl
from typing import Any, Self

from harness.cluster import Cluster
from harness.processes import run_program


class SecureCluster(Cluster):
    """Its commands and requests use the admin token. principals maps each name to its lines in principals.toml."""

    def __init__(self, principals: dict[str, str], **options: Any) -> None:
        super().__init__(**options)
        directory = self.directory / "credentials"
        run_program("credentials", "--output", directory, "--hosts", "localhost").check_returncode()
        self.tokens = {name: secrets.token_hex(32) for name in principals}
        sections = [
            f'[{name}]\ntokens = ["{self.tokens[name]}"]\n{lines}\n'
            for name, lines in principals.items()
        ]
        (directory / "principals.toml").write_text("\n".join(sections))
        self.token = (directory / "admin.token").read_text().split()[0]
        self.server_arguments += ["--credentials", directory]
        self.command_arguments += [
            "--ca-file",
            directory / "ca.pem",
            "--token-file",
            directory / "admin.token",
        ]
        self.tls_context = ssl.create_default_context(cafile=directory / "ca.pem")
        self.tls_context.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def select_principal(self, name: str) -> Self:
        """Returns the same cluster, whose HTTP requests use the token of the principal name."""
        cluster = copy.copy(self)
        cluster.token = self.tokens[name]
        return cluster

    def open_http_connection(
        self, server_id: int, timeout_s: float = 30
    ) -> http.client.HTTPConnection:
        address = self.http_addresses[server_id].replace("127.0.0.1", "localhost")
        return http.client.HTTPSConnection(address, timeout=timeout_s, context=self.tls_context)

    def get_http_headers(self) -> dict[str, str]:
        return super().get_http_headers() | {"Authorization": f"Bearer {self.token}"}
