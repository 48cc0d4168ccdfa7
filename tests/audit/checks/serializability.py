"""Checks the list transactions for strict serializability (P2)."""

import json
import math
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from audit.checks.report import Report
from audit.record import COMMITTED_CODES, Json, Record, Request
from audit.workload import decode_list, is_range

MAX_EVIDENCE_LENGTH = 4000


def iterate_reads(request: Request) -> Iterator[tuple[int, Json]]:
    """Yield the list number and the result of each read that `request` returned."""
    if commit := request.find_call({"committed"}):
        for (action, number, _), result in zip(request.steps, commit.results, strict=False):
            if action == "read":
                yield number, result


def check_list_reads(record: Record, report: Report) -> None:
    """Expect that each read is a prefix of the final list, with every earlier commit."""
    final_lists = record.get_final_state().lists
    acknowledgements: defaultdict[int, list[tuple[int, float]]] = defaultdict(list)
    for request in record.requests:
        if commit := request.find_call(COMMITTED_CODES):
            for number, element in request.get_steps("append"):
                acknowledgements[number].append((element, commit.end_time))

    for request in record.requests:
        for number, result in iterate_reads(request):
            elements = decode_list(result)
            is_prefix = elements == final_lists[str(number)][: len(elements)]
            report.add_case("P2 a read returns only data that stays committed", is_prefix, request)
            start_time = request.calls[0].start_time
            required = {element for element, time in acknowledgements[number] if time < start_time}
            missing = required - set(elements)
            report.add_case("P2 a list read respects real time", not missing, (missing, request))
            if is_range(number):
                indexes = [int(row["sort_key"].partition("-")[0]) for row in result["rows"]]
                is_dense = indexes == list(range(len(indexes)))
                report.add_case("P2 a scanned range has no phantom", is_dense, request)


def check_with_adya(record: Record, applied_ids: set[int], path: Path, report: Report) -> None:
    """Write the history in Elle's format to `path`, and check it with the program `adya`."""
    events = sorted(_iterate_events(record, applied_ids), key=lambda event: event[0])
    history = [{"index": index, **event} for index, (_, event) in enumerate(events)]
    path.write_text(json.dumps(history))
    command = ["adya", "check", "-m", "list-append", "-c", "strict-serializable", str(path)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    report.notes.append(f"adya checked {len(history) // 2} list transactions")
    evidence = (result.stdout + result.stderr)[:MAX_EVIDENCE_LENGTH]
    report.add_case("P2 strict serializability, by adya", result.returncode == 0, evidence)


def _iterate_events(record: Record, applied_ids: set[int]) -> Iterator[tuple[float, Json]]:
    """Yield each invocation and completion. A status of "committed" counts as a completion."""
    state = record.get_final_state()
    settle_times: defaultdict[int, float] = defaultdict(lambda: state.start_time)
    for answer in record.answers:
        if answer.status == "committed":
            settle_times[answer.request_id] = min(settle_times[answer.request_id], answer.end_time)

    for process, request in enumerate(record.requests):
        if request.steps[0][0] not in ("append", "read"):
            continue
        commit = request.find_call(COMMITTED_CODES)
        if commit:
            completion, end_time = "ok", commit.end_time
        elif request.request_id in applied_ids:
            completion, end_time = "ok", settle_times[request.request_id]
        else:
            completion, end_time = "fail", request.calls[-1].end_time
        results = commit.results if commit else []
        steps: list[list[object]] = []
        for index, (action, number, element) in enumerate(request.steps):
            if action == "append":
                steps.append(["append", number, element])
            elif results:
                steps.append(["r", number, decode_list(results[index])])
        yield from _create_events(process, steps, completion, request.calls[0].start_time, end_time)

    for name, elements in state.lists.items():
        process = len(record.requests) + int(name)
        steps = [["r", int(name), elements]]
        yield from _create_events(process, steps, "ok", state.start_time, math.inf)


def _create_events(
    process: int, steps: list[list[object]], completion: str, start_time: float, end_time: float
) -> Iterator[tuple[float, Json]]:
    if steps:
        invocation = [[name, key, None if name == "r" else value] for name, key, value in steps]
        yield start_time, {"type": "invoke", "process": process, "value": invocation}
        yield end_time, {"type": completion, "process": process, "value": steps}
