"""Checks the time that commits take to resume (P4)."""

from collections import defaultdict

from audit.checks.report import Report
from audit.record import Fault, Gap, Record

MAX_GAP = 1.0
GAP_PROMISE = "P4 commits resume within one second of a single failure"
PAUSE_PROMISE = "P4 commits do not pause without a fault"


def _overlaps(gap: Gap, fault: Fault) -> bool:
    return gap.start_time < fault.end_time and fault.start_time < gap.end_time


def check_gaps(record: Record, report: Report) -> None:
    """Expect no gap above `MAX_GAP`, except during overload or several failures."""
    multiple_faults = [fault for fault in record.faults if not fault.is_single_failure]
    bounded_gaps = [
        gap for gap in record.gaps if not any(_overlaps(gap, fault) for fault in multiple_faults)
    ]
    longest_gaps: defaultdict[str, list[int]] = defaultdict(list)
    for fault in record.faults:
        gaps = bounded_gaps if fault.is_single_failure else record.gaps
        durations = [gap.end_time - gap.start_time for gap in gaps if _overlaps(gap, fault)]
        longest_gap = max(durations, default=0.0)
        longest_gaps[fault.name].append(round(longest_gap * 1000))
        if fault.is_single_failure:
            report.add_case(GAP_PROMISE, longest_gap <= MAX_GAP, (longest_gap, fault))
    for gap in bounded_gaps:
        is_long = gap.end_time - gap.start_time > MAX_GAP
        if is_long and not any(_overlaps(gap, fault) for fault in record.faults):
            report.add_case(PAUSE_PROMISE, False, gap)
    report.notes.append("longest commit gap of each fault, in ms (0: under 100):")
    report.notes.extend(f"  {name:20} {gaps}" for name, gaps in sorted(longest_gaps.items()))
