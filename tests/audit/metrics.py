"""Samples the servers' metrics, which show the rare branches that a run has reached."""

import contextlib
import http.client
import re
import threading
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from audit.interfaces import Cluster
from audit.record import Coverage, Observation, Recorder

EQUAL_COPIES_PROMISE = "the copies of each partition are equal"
SAMPLE_INTERVAL = 0.5
EVENT_PATTERN = re.compile(r'^stampede_events_total\{event="(.+)"\} (\d+)$', re.MULTILINE)


@contextlib.contextmanager
def sample_metrics(cluster: Cluster, recorder: Recorder) -> Iterator[None]:
    """Sum the events of all servers across their restarts, and record the sums at the end."""
    is_stopped = threading.Event()

    def count_events(address: str) -> Counter[str]:
        totals: Counter[str] = Counter()
        previous_counts: dict[str, int] = {}
        is_last_sample = False
        while not is_last_sample:
            is_last_sample = is_stopped.wait(SAMPLE_INTERVAL)
            if text := _read_metrics(address):
                counts = {name: int(count) for name, count in EVENT_PATTERN.findall(text)}
                for name, count in counts.items():
                    previous_count = previous_counts.get(name, 0)
                    totals[name] += count - previous_count if count >= previous_count else count
                totals["samples"] += 1
                previous_counts = counts
        return totals

    with ThreadPoolExecutor(len(cluster.http_addresses)) as executor:
        server_totals = executor.map(count_events, cluster.http_addresses)
        try:
            yield
        finally:
            is_stopped.set()
    counts = sum(server_totals, Counter[str]())
    recorder.write_event(Coverage(dict(sorted(counts.items()))))
    violation = f"{counts['copies diverged']} diverged" if counts["copies diverged"] else None
    recorder.write_event(Observation(EQUAL_COPIES_PROMISE, violation))


def has_no_intents(cluster: Cluster) -> bool:
    """Return whether every server reports that it holds no intent."""
    texts = map(_read_metrics, cluster.http_addresses)
    return all("\nstampede_intents 0\n" in text for text in texts)


def _read_metrics(address: str) -> str:
    """Return the body of `GET /metrics`, or an empty string if the server does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/metrics", timeout=1) as response:
            return str(response.read().decode())
    except (OSError, http.client.HTTPException):
        return ""
