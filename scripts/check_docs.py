#!/usr/bin/env python3
"""Checks the relative links of all Markdown files, and the generated indexes of the journal."""

import argparse
import re
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
INDEX_TITLES = {"decisions": "Decisions", "measurements": "Measurements", "bugs": "Bugs"}


def read_prose(path: Path) -> str:
    """Return the text of `path` without its code blocks."""
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path: Path) -> set[str]:
    """Return the anchors that GitHub gives the headings of `path`."""
    headings = re.findall(r"^#+ (.+)$", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path: Path) -> list[str]:
    """Return the links of `path` whose target is missing.

    A journal entry describes the code of its day, so only its links within the journal count.
    """
    journal, broken_links = REPOSITORY / "journal", []
    for name, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", read_prose(path)):
        target = (path.parent / name).resolve() if name else path
        if path.is_relative_to(journal) and not target.is_relative_to(journal):
            continue
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{path.relative_to(REPOSITORY)}: no target for {name}#{anchor}")
    return broken_links


def create_index(directory: Path) -> str:
    """List the entries of `directory` by their titles, with a section for each subdirectory."""
    lines, section = [f"# {INDEX_TITLES[directory.name]}", ""], directory
    lines += ["`scripts/check_docs.py --write-indexes` generates this page.", ""]
    for path in sorted(set(directory.rglob("*.md")) - {directory / "README.md"}):
        if path.parent != section:
            section = path.parent
            lines += [*([""] if lines[-1] else []), f"## {section.name}", ""]
        text = path.read_text()
        title = text.partition("\n")[0].removeprefix("# ")
        status = re.search(r"Status: (superseded|removed)", text)
        suffix = f" ({status[1]})" if status else ""
        lines.append(f"- [{title}]({path.relative_to(directory)}){suffix}")
    return "\n".join(lines) + "\n"


def main() -> None:
    """Exit with 1 if a link is broken or an index is outdated."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write-indexes", action="store_true", help="update the indexes first")
    options, problems = parser.parse_args(), []
    for directory in (REPOSITORY / "journal" / name for name in INDEX_TITLES):
        index_path, index = directory / "README.md", create_index(directory)
        if options.write_indexes:
            index_path.write_text(index)
        elif index_path.read_text() != index:
            problems.append(f"{index_path.relative_to(REPOSITORY)} needs --write-indexes")
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=REPOSITORY, text=True)
    problems += [link for name in names.split() for link in find_broken_links(REPOSITORY / name)]
    sys.exit("\n".join(problems) or 0)


if __name__ == "__main__":
    main()
