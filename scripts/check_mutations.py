#!/usr/bin/env python3
"""Enables each mutation of tests/mutations in turn, and requires its tests to fail.

A mutation is a call of `is_mutated("NAME")` that weakens a safety rule. See docs/testing.md.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
RULES_PAGE = REPOSITORY / "docs" / "architecture.md"
TEST_TIMEOUT_S = 900
TIMEOUT_EXIT_CODE = 124


@dataclass(frozen=True)
class Mutation:
    """A switch that weakens `rules`. Each filter must select a test that then fails."""

    name: str
    rules: list[str]
    test_filters: list[str]


@dataclass(frozen=True)
class TestProgram:
    """A compiled test target, and the directory in which Cargo would run it."""

    path: Path
    directory: Path
    test_names: list[str]


def read_mutations() -> list[Mutation]:
    """Return the mutations of all files. A file's name is the rule that its mutations weaken."""
    return [
        Mutation(name, [path.stem, *fields.get("other_rules", [])], fields["tests"])
        for path in sorted(REPOSITORY.glob("tests/mutations/*.toml"))
        for name, fields in tomllib.loads(path.read_text()).items()
    ]


def read_output(*command: str | Path) -> str:
    """Return the standard output of `command`, which must succeed."""
    return subprocess.check_output(command, cwd=REPOSITORY, text=True)


def find_inconsistencies(mutations: list[Mutation]) -> list[str]:
    """Compare `mutations` with the switches in the source and with the rules of the manual."""
    source = "".join(path.read_text() for path in REPOSITORY.glob("crates/**/*.rs"))
    switches = set(re.findall(r'is_mutated\(\s*"([^"]+)"', source))
    names = {mutation.name for mutation in mutations}
    rules = set(re.findall(r"^\| (R\d+) \|", RULES_PAGE.read_text(), re.MULTILINE))
    weakened_rules = {rule for mutation in mutations for rule in mutation.rules}
    differences = {
        "is in the source, but not in tests/mutations": switches - names,
        "is in tests/mutations, but not in the source": names - switches,
        "has no mutation": rules - weakened_rules,
        "has a mutation, but is no rule of docs/architecture.md": weakened_rules - rules,
    }
    return [f"{item} {text}" for text, items in differences.items() for item in sorted(items)]


def build_test_programs() -> list[TestProgram]:
    """Build all tests of the workspace once, and list the tests of each program."""
    output = read_output("cargo", "test", "-q", "--workspace", "--no-run", "--message-format=json")
    return [
        TestProgram(
            Path(artifact["executable"]),
            Path(artifact["manifest_path"]).parent,
            re.findall(r"^(\S+): test$", read_output(artifact["executable"], "--list"), re.M),
        )
        for artifact in map(json.loads, output.splitlines())
        if artifact.get("executable") and artifact["profile"]["test"]
    ]


def check_mutation(mutation: Mutation, programs: list[TestProgram]) -> bool:
    """Return whether each filter of `mutation` selects a test that fails, and print the result."""
    environment = os.environ | {"STAMPEDE_MUTATION": mutation.name, "RUST_BACKTRACE": "0"}
    for test_filter in mutation.test_filters:
        exit_codes = [
            subprocess.run(
                ["timeout", str(TEST_TIMEOUT_S), program.path, test_filter],
                cwd=program.directory,
                env=environment,
                capture_output=True,
            ).returncode
            for program in programs
            if any(test_filter in name for name in program.test_names)
        ]
        if set(exit_codes) <= {0, TIMEOUT_EXIT_CODE}:
            reason = f"the exit codes are {exit_codes}" if exit_codes else "it selects no test"
            print(f"FAILED {mutation.name}: {test_filter} must fail, but {reason}", flush=True)
            return False
    print(f"caught {mutation.name}", flush=True)
    return True


def main() -> None:
    """Exit with 1 unless the lists are consistent, and every selected mutation is caught."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations or rules; all by default")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel mutations")
    parser.add_argument("--dry-run", action="store_true", help="only check the lists")
    arguments = parser.parse_args()
    mutations = read_mutations()
    problems = find_inconsistencies(mutations)
    if selection := set(arguments.names):
        known_names = {name for item in mutations for name in (item.name, *item.rules)}
        problems += [f"{name} is no mutation or rule" for name in sorted(selection - known_names)]
        mutations = [item for item in mutations if selection & {item.name, *item.rules}]
    for problem in problems:
        print(f"FAILED: {problem}")
    if arguments.dry_run:
        sys.exit(bool(problems))

    programs = build_test_programs()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda item: check_mutation(item, programs), mutations))
    print(f"{sum(results)} of {len(results)} mutations were caught")
    sys.exit(bool(problems) or not all(results))


if __name__ == "__main__":
    main()
