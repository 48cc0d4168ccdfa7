"""Real servers for the scripts of reproductions/.

The program is $STAMPEDE_BINARY, and all files go to $TMPDIR. From reproductions/, run a script as
`python -m known_issues.stuck_image_block`. With `--control` it leaves out the trigger of its bug.
"""

from harness.cluster import Cluster
from harness.processes import (
    BINARY,
    IS_CONTROL,
    MIB,
    create_directory,
    run_program,
    run_reproduction,
    spawn_process,
    wait_until,
)

__all__ = [
    "BINARY",
    "IS_CONTROL",
    "MIB",
    "Cluster",
    "create_directory",
    "run_program",
    "run_reproduction",
    "spawn_process",
    "wait_until",
]
