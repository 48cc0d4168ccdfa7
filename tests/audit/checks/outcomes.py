"""Compares every response and status answer with what the rows show (P1, P3, P4, P6)."""

from collections import Counter, defaultdict

from audit.checks.report import Report
from audit.record import (
    COMMITTED_CODES,
    FINAL_ABORT_CODES,
    RETRYABLE_CODES,
    UNKNOWN_CODE,
    Record,
    Request,
    State,
)

EXPECTED_CODES = COMMITTED_CODES | FINAL_ABORT_CODES | RETRYABLE_CODES | {UNKNOWN_CODE}


def check_atomicity(record: Record, state: State, report: Report) -> set[int]:
    """Expect all or none of each request's writes, once. Return the ids of the applied requests."""
    element_counts = Counter(
        (int(number), element) for number, elements in state.lists.items() for element in elements
    )
    applied_ids = set()
    for request in filter(Request.is_write, record.requests):
        counts = {element_counts.pop(append, 0) for append in request.get_steps("append")}
        if request.get_steps("buy"):
            counts.add(state.orders.get(str(request.request_id), 0))
        promise = f"P2 a transaction applies completely and once, or not at all ({state.source})"
        report.add_case(promise, counts in ({0}, {1}), (counts, request))
        if any(counts):
            applied_ids.add(request.request_id)
    report.add_case("P2 every element has a request", not element_counts, element_counts)
    return applied_ids


def check_responses(record: Record, applied_ids: set[int], report: Report) -> None:
    """Expect that each definite response to a write is true."""
    calls = [call for request in record.requests for call in request.calls]
    report.notes.append(f"responses: {dict(Counter(call.code for call in calls).most_common())}")
    report.notes.append(f"interfaces: {dict(Counter(call.interface for call in calls))}")
    for request in record.requests:
        codes = [call.code for call in request.calls]
        report.add_case("a valid request is never invalid", set(codes) <= EXPECTED_CODES, request)
        if not request.is_write():
            continue
        is_applied = request.request_id in applied_ids
        if request.find_call(COMMITTED_CODES):
            report.add_case("P1 an acknowledged commit is never lost", is_applied, request)
        if request.find_call(FINAL_ABORT_CODES):
            report.add_case("P3 an aborted transaction wrote nothing", not is_applied, request)
        if request.find_call(RETRYABLE_CODES):
            # A replay shows a commit, but cannot be the call that committed.
            earlier_codes = codes[: codes.index("replayed")] if "replayed" in codes else codes
            has_other_cause = bool({"committed", UNKNOWN_CODE} & set(earlier_codes))
            is_kept = has_other_cause or not is_applied
            report.add_case("P4 a retryable request never commits", is_kept, request)
        if len(codes) > 1:
            _check_resends(request, codes, report)
        if request.altered_code not in {None, UNKNOWN_CODE, *RETRYABLE_CODES}:
            is_refused = request.altered_code == "already_committed"
            report.add_case("a used key refuses other operations", is_refused, request)


def _check_resends(request: Request, codes: list[str], report: Report) -> None:
    definite_codes = [code for code in codes if code in COMMITTED_CODES | FINAL_ABORT_CODES]
    if len(definite_codes) > 1:
        expected_code = "replayed" if definite_codes[0] == "committed" else definite_codes[0]
        is_kept = set(definite_codes[1:]) == {expected_code}
        report.add_case("a resend under a key repeats the outcome", is_kept, request)


def check_statuses(record: Record, applied_ids: set[int], report: Report) -> None:
    """Expect that every status answer is true, and that each lost response was settled."""
    statuses: defaultdict[int, list[str]] = defaultdict(list)
    for answer in record.answers:
        if answer.status != UNKNOWN_CODE:
            statuses[answer.request_id].append(answer.status)
    for request in filter(Request.is_write, record.requests):
        expected_status = "committed" if request.request_id in applied_ids else "aborted"
        answers = statuses[request.request_id]
        for status in answers:
            is_true = status == expected_status
            report.add_case("P3 a status answer is true and final", is_true, (answers, request))
        if request.calls[-1].code == UNKNOWN_CODE:
            report.add_case("P3 a lost response can be settled", bool(answers), request)
