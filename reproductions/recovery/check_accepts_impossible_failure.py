"""`stampede check` accepts a failure whose observations of two keys were each true, but never together.

One transaction inserts the locks a and b. A concurrent one reads that a exists, and fails because the counter of b is 0.
With --control both observations are of a.
"""

import json
import subprocess

from recovery_support import BINARY, IS_CONTROL, create_directory, run_reproduction


def main() -> tuple[bool, str]:
    inserts = [["insert", "a", 0], ["insert", "b", 0]]
    guard = ["guard", "a" if IS_CONTROL else "b", 1]
    events = [
        {"process": 0, "type": "invoke", "value": inserts},
        {"process": 1, "type": "invoke", "value": [["exists", "a", None], guard]},
        {"process": 0, "type": "ok", "value": inserts},
        {
            "process": 1,
            "type": "fail",
            "value": [["exists", "a", True], guard],
            "failed_operation": 1,
            "validated_count": 1,
        },
    ]
    history_path = create_directory() / "history.json"
    history_path.write_text(json.dumps(events))
    result = subprocess.run(
        [BINARY, "check", history_path], capture_output=True, text=True, timeout=30
    )
    assert result.returncode in (0, 1) and result.stdout, (
        f"check exited with {result.returncode}: {result.stderr}"
    )
    return (
        result.returncode == 0,
        f"check exited with {result.returncode}, expected 1: {' '.join(result.stdout.split())}",
    )


run_reproduction(main)
