"""`standby unfence --force` ends the following process of a standby, although no cluster has been promoted.

A source with one standby is fenced, and opened again with `unfence --force`. The command claims the fence for the
source itself, so the following process exits, and the standby no longer receives commits. After the loss of the
source, `promote --source-stopped` refuses the standby. With --control the fence ends with a plain `unfence`.
"""

from standby_support import CLUSTER_NAME, IS_CONTROL, Cluster, read_output, run_reproduction


def main():
    source, standby = (Cluster(name=CLUSTER_NAME).create_cluster() for _ in range(2))
    follower = standby.start_follower(source)
    assert standby.wait_for_cut()
    source.check_command("standby", "fence")
    source.check_command("standby", "unfence", *([] if IS_CONTROL else ["--force"]))
    source.put_row("orders", "ada", {})
    problems = []
    if not standby.wait_for_cut(timeout_s=10):
        problems.append(f"the standby is behind, in state {standby.get_standby_status()['state']}")
    if follower.poll() is not None:
        problems.append(f"the following process exited: {read_output(follower).splitlines()[-1]}")
    source.destroy_cluster()
    result = standby.run_command("standby", "promote", "--source-stopped")
    if result.returncode != 0:
        problems.append(f"promote refused: {result.stderr.strip()}")
    return bool(problems), "; ".join(problems) or "the standby kept following, and was promoted"


run_reproduction(main)
