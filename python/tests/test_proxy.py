"""Clients that connect through `stampede proxy`."""

import subprocess

import pytest
import stampede
from conftest import BINARY


def test_client_uses_the_proxy_of_its_connection_string(cluster, table, tmp_path_factory):
    socket_path = tmp_path_factory.mktemp("proxy") / "socket"
    connection_string = f"{cluster[0]},unix:{socket_path}"
    with subprocess.Popen([BINARY, "proxy", "--socket", socket_path]) as proxy:
        try:
            with stampede.Client(connection_string) as client:
                client.execute(stampede.Transaction().put(table, "sku-7", row={"available": 3}))
                assert client.get(table, "sku-7") == {"available": 3}
        finally:
            proxy.terminate()
    with (
        pytest.raises(stampede.StampedeError, match="cannot reach `stampede proxy`"),
        stampede.Client(connection_string, timeout=0.3) as client,
    ):
        client.get(table, "sku-7")
