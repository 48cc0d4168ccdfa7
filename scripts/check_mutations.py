#!/usr/bin/env python3
"""Applies each patch of tests/mutations to a copy of the tree, and requires its test to fail.

A patch starts with a description, a line `Rule: R2`, and a line `Test: ARGUMENTS` with the
arguments of `cargo test`. See docs/testing.md.
"""

import argparse
import os
import re
import shlex
import shutil
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
SCRATCH_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "mutations"
RULES_PAGE = REPOSITORY / "docs" / "architecture.md"
TEST_TIMEOUT_S = 900


class MutationError(Exception):
    """A mutation was not caught, or could not be tested."""


@dataclass(frozen=True)
class Mutation:
    """A patch that weakens `rules`, and the arguments of the `cargo test` that must fail."""

    path: Path
    rules: list[str]
    test_arguments: str


def read_mutation(path: Path) -> Mutation:
    """Parse the header of the patch at `path`."""
    header = dict(re.findall(r"^(Rule|Test): (.+)$", path.read_text(), re.MULTILINE))
    if missing_names := {"Rule", "Test"} - header.keys():
        sys.exit(f"{path} lacks the header lines {sorted(missing_names)}")
    return Mutation(path, header["Rule"].replace(",", " ").split(), header["Test"])


def run_command(command: list[str], directory: Path) -> subprocess.CompletedProcess[str]:
    """Run `command` with a build directory inside `directory`, and capture all of its output."""
    environment = os.environ | {
        "CARGO_TARGET_DIR": str(directory / "target"),
        "CARGO_PROFILE_DEV_DEBUG": "false",
        "GIT_CEILING_DIRECTORIES": str(SCRATCH_DIRECTORY),
        "RUST_BACKTRACE": "0",
    }
    return subprocess.run(
        command,
        cwd=directory,
        env=environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )


def apply_patch(mutation: Mutation, directory: Path, *flags: str) -> None:
    """Run `git apply` in `directory`. One line of context must match."""
    result = run_command(["git", "apply", "-C1", *flags, str(mutation.path)], directory)
    if result.returncode:
        raise MutationError(f"the patch does not apply\n{result.stdout}")


class Checkout:
    """A copy of the working tree, whose build directory is kept for the next run."""

    def __init__(self, directory: Path, files: dict[str, bytes]) -> None:
        self._directory = directory
        self._files = files
        self._passing_tests: set[str] = set()
        directory.mkdir(parents=True, exist_ok=True)
        for child in set(directory.iterdir()) - {directory / "target"}:
            for path in child.rglob("*"):
                if path.is_file() and str(path.relative_to(directory)) not in files:
                    path.unlink()

    def check_baseline(self, mutation: Mutation) -> None:
        """Require that the test of `mutation` exists, and passes without the patch."""
        if mutation.test_arguments in self._passing_tests:
            return
        self._restore_files()
        result = self._run_test(mutation)
        if result.returncode or not re.search(r"test result: ok\. [1-9]", result.stdout):
            raise MutationError(f"no test passes without the patch\n{result.stdout[-2000:]}")
        self._passing_tests.add(mutation.test_arguments)

    def check_mutant(self, mutation: Mutation) -> None:
        """Require that the test fails with the patch, and print the start of its message."""
        self._restore_files()
        apply_patch(mutation, self._directory)
        result = self._run_test(mutation)
        if result.returncode == 0:
            raise MutationError(f"it survives cargo test {mutation.test_arguments}")
        if "test result: FAILED" not in result.stdout:
            raise MutationError(f"the test did not finish\n{result.stdout[-2000:]}")
        panic = re.search(r"panicked at .*\n(.{0,120})", result.stdout)
        print(f"caught {mutation.path.stem}: {panic[1] if panic else ''}", flush=True)

    def _restore_files(self) -> None:
        """Write only the files that differ, so that Cargo rebuilds only their crates."""
        for name, content in self._files.items():
            path = self._directory / name
            if not path.exists() or path.read_bytes() != content:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)
                shutil.copymode(REPOSITORY / name, path)

    def _run_test(self, mutation: Mutation) -> subprocess.CompletedProcess[str]:
        arguments = shlex.split(mutation.test_arguments)
        build = run_command(["cargo", "test", "--quiet", "--no-run", *arguments], self._directory)
        if build.returncode:
            raise MutationError(f"the build fails\n{build.stdout[-2000:]}")
        command = ["timeout", str(TEST_TIMEOUT_S), "cargo", "test", *arguments]
        return run_command(command, self._directory)


def read_working_tree() -> dict[str, bytes]:
    """Return the content of each file that Git does not ignore."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = run_command(command, REPOSITORY).stdout.split("\0")
    return {name: path.read_bytes() for name in names if (path := REPOSITORY / name).is_file()}


def run_mutations(mutations: list[Mutation], job_count: int) -> int:
    """Test `mutations` in `job_count` checkouts, and return how many were caught."""
    files = read_working_tree()

    def run_share(job_index: int) -> int:
        checkout = Checkout(SCRATCH_DIRECTORY / str(job_index), files)
        share = filter_passing(mutations[job_index::job_count], checkout.check_baseline)
        return len(filter_passing(share, checkout.check_mutant))

    with ThreadPoolExecutor(job_count) as executor:
        return sum(executor.map(run_share, range(job_count)))


def filter_passing(mutations: list[Mutation], check: Callable[[Mutation], None]) -> list[Mutation]:
    """Return the mutations that pass `check`, and print the errors of the others."""
    passing = []
    for mutation in mutations:
        try:
            check(mutation)
            passing.append(mutation)
        except MutationError as error:
            print(f"FAILED {mutation.path.stem}: {error}", flush=True)
    return passing


def find_rules_without_mutation(mutations: list[Mutation]) -> list[str]:
    """Return the safety rules of the manual that no patch weakens."""
    rules = set(re.findall(r"\bR\d+\b", RULES_PAGE.read_text()))
    return sorted(rules.difference(*(mutation.rules for mutation in mutations)))


def main() -> None:
    """Exit with 1 unless every selected mutation is caught."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patches", nargs="*", type=Path, help="default: all of tests/mutations/")
    parser.add_argument("--jobs", type=int, default=1, help="the number of parallel checkouts")
    parser.add_argument("--dry-run", action="store_true", help="only check that the patches apply")
    arguments = parser.parse_args()
    paths = arguments.patches or sorted(REPOSITORY.glob("tests/mutations/*.patch"))
    mutations = [read_mutation(path.resolve()) for path in paths]
    missing_rules = [] if arguments.patches else find_rules_without_mutation(mutations)
    if missing_rules:
        print(f"FAILED: no mutation weakens {', '.join(missing_rules)}")

    applicable = filter_passing(mutations, lambda item: apply_patch(item, REPOSITORY, "--check"))
    if arguments.dry_run:
        passed_count, verb = len(applicable), "apply"
    else:
        passed_count, verb = run_mutations(applicable, arguments.jobs), "were caught"
    print(f"{passed_count} of {len(mutations)} mutations {verb}")
    sys.exit(1 if missing_rules or passed_count < len(mutations) else 0)


if __name__ == "__main__":
    main()
