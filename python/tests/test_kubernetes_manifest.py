"""Static checks of docs/kubernetes.yml."""

import re
import subprocess
from pathlib import Path
from typing import Any

import kubernetes_validate
import pytest
import yaml
from conftest import BINARY

MANIFEST_PATH = Path(__file__).parents[2] / "docs" / "kubernetes.yml"
RESOURCES = list(yaml.safe_load_all(MANIFEST_PATH.read_text()))
ZONE_LABEL = "topology.kubernetes.io/zone"


def get_spec(kind: str) -> dict[str, Any]:
    return next(resource["spec"] for resource in RESOURCES if resource["kind"] == kind)


def expand_flags(namespace: str) -> dict[str, str]:
    """Return the flags of the pod stampede-1 in `namespace`, with each $(VARIABLE) expanded."""
    (container,) = get_spec("StatefulSet")["template"]["spec"]["containers"]
    sources = {
        "metadata.name": "stampede-1",
        "metadata.namespace": namespace,
        f"metadata.labels['{ZONE_LABEL}']": "east",
        "cluster-name": "00c0ffee",
    }
    variables = {}
    for variable in container["env"]:
        (reference,) = variable["valueFrom"].values()
        variables[variable["name"]] = sources[reference.get("fieldPath") or reference["key"]]
    return dict(
        re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], argument).split("=", 1)
        for argument in container["args"]
    )


@pytest.mark.parametrize("resource", RESOURCES, ids=lambda resource: resource["kind"])
def test_resource_matches_its_schema(resource: dict[str, Any]) -> None:
    kubernetes_validate.validate(resource, "1.35", strict=True)


def test_server_has_every_flag() -> None:
    help_text = subprocess.check_output([BINARY, "server", "--help"], text=True)
    assert set(expand_flags("shop")) <= set(help_text.split())


@pytest.mark.parametrize("namespace", ["shop", "staging"])
def test_addresses_include_the_namespace_and_the_cluster_name(namespace: str) -> None:
    flags, service_name = expand_flags(namespace), get_spec("StatefulSet")["serviceName"]
    hosts = [f"stampede-{index}.{service_name}.{namespace}.svc" for index in range(3)]
    assert flags["--advertise-host"] == hosts[1]
    assert flags["--seeds"] == "00c0ffee@" + ",".join(f"{host}:7400" for host in hosts)


def test_pods_have_zones_resources_and_a_disruption_budget() -> None:
    template = get_spec("StatefulSet")["template"]
    selector = {"matchLabels": template["metadata"]["labels"]}
    assert get_spec("PodDisruptionBudget") == {"maxUnavailable": 1, "selector": selector}
    (constraint,) = template["spec"]["topologySpreadConstraints"]
    assert (constraint["topologyKey"], constraint["labelSelector"]) == (ZONE_LABEL, selector)
    assert expand_flags("shop")["--zone"] == "east"
    resources = template["spec"]["containers"][0]["resources"]
    assert resources["requests"] == resources["limits"]
    assert set(resources["limits"]) == {"cpu", "memory"}
