"""A Prometheus server with docs/alert-rules.yml, which scrapes every 15 s as that file assumes.

The program is $PROMETHEUS_BINARY, or `prometheus` on the PATH (Debian's package prometheus).
"""

import json
import os
import shutil
import urllib.parse
import urllib.request

from operator_support import CHECKOUT, require_condition, wait_until

PROMETHEUS_ADDRESS = "127.0.0.1:22900"


def start_prometheus(cluster, extra_targets=()):
    program = os.environ.get("PROMETHEUS_BINARY") or shutil.which("prometheus")
    require_condition(program, "prometheus is not on the PATH, and PROMETHEUS_BINARY is not set")
    jobs = {
        "stampede": list(map(cluster.get_http_address, cluster.indexes)),
        "stampede-backup": list(extra_targets),
    }
    configuration = {
        "global": {"scrape_interval": "15s", "evaluation_interval": "5s"},
        "rule_files": [str(CHECKOUT / "docs/alert-rules.yml")],
        "scrape_configs": [
            {"job_name": name, "static_configs": [{"targets": targets}]}
            for name, targets in jobs.items()
        ],
    }
    (cluster.directory / "prometheus.yml").write_text(json.dumps(configuration))
    flags = [
        f"--config.file={cluster.directory / 'prometheus.yml'}",
        f"--storage.tsdb.path={cluster.directory / 'prometheus'}",
        f"--web.listen-address={PROMETHEUS_ADDRESS}",
    ]
    cluster.start_helper([program, *flags], "prometheus.log")
    target_count = sum(map(len, jobs.values()))
    require_condition(
        wait_until(lambda: len(run_query("up == 1")) == target_count, 45, 0.5),
        "Prometheus scraped too few targets",
    )


def run_query(expression):
    url = f"http://{PROMETHEUS_ADDRESS}/api/v1/query?" + urllib.parse.urlencode(
        {"query": expression}
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            url, timeout=5
        ) as response:
            return json.load(response)["data"]["result"]
    except OSError:
        return []


def list_firing_alerts():
    """Returns the sorted pairs of name and severity."""
    samples = run_query('ALERTS{alertstate="firing"}')
    return sorted(
        {(sample["metric"]["alertname"], sample["metric"]["severity"]) for sample in samples}
    )
