"""Runs docs/alert-rules.yml on recorded series."""

import shutil
import subprocess
from pathlib import Path

import pytest
import yaml

RULES_PATH = Path(__file__).parents[2] / "docs" / "alert-rules.yml"
RECOPY_COUNT = "stampede_backup_recopied_partitions_total"
START_TIME = "stampede_backup_start_timestamp_seconds"


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
@pytest.mark.parametrize(
    ("alert", "series", "is_firing"),
    [
        ("StampedeNoCopies", {"stampede_partitions": "16x30"}, False),
        ("StampedeNoCopies", {"stampede_partitions": "16x25 stale"}, True),
        ("StampedeBackupGap", {RECOPY_COUNT: "12x30", START_TIME: "0x30"}, False),
        ("StampedeBackupGap", {RECOPY_COUNT: "12x30", START_TIME: "0x25 1550x5"}, True),
        ("StampedeBackupGap", {RECOPY_COUNT: "0x30", START_TIME: "0x25 1550x5"}, False),
    ],
)
def test_alert_fires_after_a_stop_or_a_restart(tmp_path, alert, series, is_firing):
    query = f'count(ALERTS{{alertname="{alert}", alertstate="firing"}})'
    samples = [{"labels": "{}", "value": 1}] if is_firing else []
    case = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": query, "eval_time": "30m", "exp_samples": samples}],
    }
    path = tmp_path / "test.yml"
    path.write_text(yaml.safe_dump({"rule_files": [str(RULES_PATH)], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
