"""Checks that each restored backup and each export is a consistent cut of the history."""

from audit.checks.outcomes import check_atomicity
from audit.checks.report import Report
from audit.checks.serializability import iterate_reads
from audit.checks.stock import check_conservation
from audit.record import COMMITTED_CODES, Record
from audit.workload import decode_list


def check_backups(record: Record, applied_ids: set[int], report: Report) -> None:
    """Expect whole committed transactions, what they read, and every earlier commit."""
    final_lists = record.get_final_state().lists
    for state in record.states:
        if state.source == "final":
            continue
        subject = f"each {state.source}"
        missing_skus = record.get_final_state().stock.keys() - state.stock.keys()
        report.add_case(f"{subject} holds every stock row", not missing_skus, missing_skus)
        restored_ids = check_atomicity(record, state, report)
        check_conservation(record, state, restored_ids, report)
        aborted_ids = restored_ids - applied_ids
        report.add_case(f"{subject} holds only committed writes", not aborted_ids, aborted_ids)
        for number, elements in state.lists.items():
            is_prefix = elements == final_lists[number][: len(elements)]
            report.add_case(f"{subject} holds a prefix of each list", is_prefix, (number, elements))
        for request in record.requests:
            is_restored = request.request_id in restored_ids
            commit = request.find_call(COMMITTED_CODES)
            if request.is_write() and commit and commit.end_time < state.start_time:
                report.add_case(f"{subject} holds every earlier commit", is_restored, request)
            if is_restored:
                for list_number, result in iterate_reads(request):
                    is_kept = len(decode_list(result)) <= len(state.lists.get(str(list_number), []))
                    report.add_case(f"{subject} holds what its transactions read", is_kept, request)
