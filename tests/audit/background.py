"""A flash sale beside the recorded requests, since batching and leveling start at high rates."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from audit.interfaces import Cluster
from audit.local_cluster import wait_until_healthy
from audit.record import Observation, Recorder

PROMISE = "the background sale keeps its acknowledged orders and its stock"


@contextlib.contextmanager
def run_background_sale(
    cluster: Cluster, rate: int, duration: float, directory: Path, recorder: Recorder
) -> Iterator[None]:
    """Send `rate` transactions a second for `duration` seconds, and record the sale's own audit."""
    if rate == 0:
        yield
        return
    bench = [str(cluster.binary), "bench"]
    sale = [*bench, "flash-sale", "--cluster", ",".join(cluster.addresses), "--no-pin"]
    sale += [f"--rate={rate}", f"--duration={duration}", "--threads=2"]
    sale += ["--stock-rows=10000", "--shoppers=100000"]
    run_path, audit_path = directory / "sale-run.json", directory / "sale-audit.json"
    subprocess.run([*sale, "--step=load"], stdout=subprocess.DEVNULL, check=True)
    command = [*sale, "--step=run", f"--start-at={int(time.time()) + 2}", f"--result={run_path}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        except BaseException:
            process.kill()
            raise
    wait_until_healthy(cluster)
    command = [*sale, "--step=audit", f"--result={audit_path}"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    command = [*bench, "merge", str(run_path), str(audit_path), "--json"]
    result = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    print(f"the background sale committed {result['committed_per_s']:.0f} a second", flush=True)
    violation = None if result["audit_passed"] else str(result["audit_violations"])
    recorder.write_event(Observation(PROMISE, violation))
