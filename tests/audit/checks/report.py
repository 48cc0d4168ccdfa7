"""The result of the checks."""

from collections import Counter, defaultdict

MAX_EXAMPLE_COUNT = 3


class Report:
    """Counts the cases that tested each promise, and keeps the evidence of violations."""

    def __init__(self) -> None:
        self.case_counts: Counter[str] = Counter()
        self.violations: defaultdict[str, list[object]] = defaultdict(list)
        self.notes: list[str] = []

    def add_case(self, promise: str, is_kept: bool, evidence: object) -> None:
        """Count one test of `promise`. `evidence` is printed if it was not kept."""
        self.case_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(evidence)

    def format_text(self) -> str:
        """Return the notes, and one line per promise with examples of its violations."""
        lines = [*self.notes, "", f"{'cases':>9} {'violations':>10}  promise"]
        for promise, case_count in sorted(self.case_counts.items()):
            violations = self.violations.get(promise, [])
            lines.append(f"{case_count:9} {len(violations):10}  {promise}")
            lines.extend(f"    {evidence}" for evidence in violations[:MAX_EXAMPLE_COUNT])
        return "\n".join(lines)
