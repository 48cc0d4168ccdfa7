"""Checks a record against each promise."""

from pathlib import Path

from audit.checks import availability, backups, baskets, outcomes, serializability, stock
from audit.checks.report import Report
from audit.checks.shop import check_shop
from audit.checks.shop_reads import check_shop_reads
from audit.record import Record
from audit.shop.history import ShopHistory


def check_record(record: Record, history_path: Path | None) -> Report:
    """Run all checks. `adya` checks the history in `history_path`, unless that is None."""
    report = Report()
    applied_ids = outcomes.check_atomicity(record, record.get_final_state(), report)
    outcomes.check_responses(record, applied_ids, report)
    outcomes.check_statuses(record, applied_ids, report)
    stock.check_conservation(record, record.get_final_state(), applied_ids, report)
    stock.check_answers(record, applied_ids, report)
    serializability.check_list_reads(record, report)
    if history_path is not None:
        serializability.check_with_adya(record, applied_ids, history_path, report)
    baskets.check_baskets(record, report)
    backups.check_backups(record, applied_ids, report)
    if record.orders:
        history = ShopHistory(record)
        check_shop(record, history, report)
        check_shop_reads(record, history, report)
    availability.check_gaps(record, report)
    for observation in record.observations:
        report.add_case(observation.promise, observation.violation is None, observation.violation)
    report.notes.extend(f"server events: {coverage.event_counts}" for coverage in record.coverages)
    return report
