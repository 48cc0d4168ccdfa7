"""A commit whose commit time precedes the printed cut is missing from the backup.

1. Start three servers. One wall clock is 8 ms ahead, which `status` tolerates.
2. Clients insert rows that hold their `$commit_time`.
3. Take file backups, and compare each one's printed time with the commit times of the rows that it lacks.

With --control all clocks agree. Needs faketime.
"""

import itertools
import json
import re
import threading
import time
from datetime import datetime

import stampede
from cluster_support import IS_CONTROL, Cluster, run_program, run_reproduction

WRITER_COUNT, BACKUP_COUNT = 8, 25


def insert_rows(cluster, writer_index):
    with stampede.Client(cluster.get_connection_string()) as client:
        for number in itertools.count():
            key, row = f"{writer_index}-{number}", {"time": stampede.COMMIT_TIME}
            client.execute(stampede.Transaction().put("orders", key, row=row), until_settled=True)
            time.sleep(0.002)


def parse_commit_times(text):
    return {line["key"]: line["row"]["time"] * 1000 for line in map(json.loads, text.splitlines())}


def main():
    cluster = Cluster()
    cluster.set_clock_offset(1, 0 if IS_CONTROL else 0.008)
    cluster.create_cluster()
    for index in range(WRITER_COUNT):
        threading.Thread(target=insert_rows, args=(cluster, index), daemon=True).start()
    backups = []
    for index in range(BACKUP_COUNT):
        path = cluster.directory / f"backup-{index}"
        cluster.check_command("backup", "--output", path)
        text = run_program("restore", "--verify-only", "--input", path).stdout
        seconds, nanoseconds = re.search(r"(\S{19})\.(\d{9})Z", text).groups()
        cut_ns = int(datetime.fromisoformat(seconds + "Z").timestamp()) * 10**9 + int(nanoseconds)
        backups.append((cut_ns, path))
    commit_times, wrong_count = parse_commit_times(cluster.check_command("export")), 0
    cluster.kill_servers()
    for cut_ns, path in backups:
        stored = parse_commit_times(run_program("export", "--input", path).stdout)
        wrong_count += any(
            commit_times[key] < cut_ns for key in commit_times.keys() - stored.keys()
        )
    return wrong_count > 0, (
        f"{wrong_count} of {BACKUP_COUNT} backups lack a commit whose commit time precedes their printed time"
    )


run_reproduction(main)
