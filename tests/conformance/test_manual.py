"""Runs the tutorial and the recipes with the installed program and Python package."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from harness import BINARY
from stampede import ConditionFailedError, Transaction

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


@pytest.fixture
def recipes(monkeypatch: pytest.MonkeyPatch) -> dict[str, Any]:
    """The functions of the recipes, with the installed programs first in the path."""
    directories = [BINARY.parent, Path(sys.executable).parent, os.environ["PATH"]]
    monkeypatch.setenv("PATH", os.pathsep.join(map(str, directories)))
    page = (DOCS_DIRECTORY / "guides/recipes.md").read_text()
    functions: dict[str, Any] = {}
    exec("".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL)), functions)
    return functions


def test_tutorial_prints_what_it_shows(recipes: dict[str, Any], tmp_path: Path) -> None:
    tutorial = (DOCS_DIRECTORY / "tutorial.md").read_text()
    for name, source in re.findall(r"`(\w+\.py)`:\n\n```python\n(.*?)```", tutorial, re.DOTALL):
        (tmp_path / name).write_text(source)
    transcript = "".join(re.findall(r"```console\n(.*?)```", tutorial, re.DOTALL))
    # The further lines of a command are indented.
    steps = re.findall(r"^\$ (.*\n(?: .*\n)*)((?:[^$].*\n)*)", transcript, re.MULTILINE)
    assert len(steps) == transcript.count("\n$ ") + 1
    with recipes["start_test_cluster"](tmp_path / "shop-data"):
        cluster = json.loads((tmp_path / "shop-data/cluster.json").read_text())
        environment = os.environ | {"STAMPEDE_CLUSTER": cluster["connection_string"]}
        for command, expected in steps:
            output = subprocess.run(
                command,
                shell=True,
                check=False,
                text=True,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                cwd=tmp_path,
                env=environment,
                timeout=120,
            ).stdout
            # The response to one checkout can be lost with the killed server.
            if "'already ordered': 1" in output:
                output = output.replace("'already ordered': 1, ", "").replace(
                    "'ordered': 599", "'ordered': 600"
                )
            assert output == expected, command


def test_recipes_work(recipes: dict[str, Any], tmp_path: Path) -> None:
    with recipes["start_test_cluster"](tmp_path) as client:

        def check_out(shopper: str, number: str) -> str | None:
            """Return the label of the condition that fails."""
            checkout = Transaction().put("orders", shopper, number, row={})
            recipes["require_open_sale"](checkout, "sale")
            recipes["require_admission"](checkout, "sale", tickets[shopper])
            recipes["add_order_number"](checkout, shopper, "id", number)
            try:
                client.execute(checkout)
            except ConditionFailedError as error:
                return error.label
            return None

        names = ["ann", "bob", "ann"]
        tickets = {name: recipes["issue_ticket"](client, "sale", name) for name in names}
        assert tickets == {"ann": 1, "bob": 2}
        recipes["admit_shoppers"](client, "sale", 1)
        number = recipes["draw_order_number"]()
        assert check_out("ann", number) == "not_open"
        recipes["open_sale"](client, "sale")
        assert check_out("bob", number) == "not_admitted"
        assert [check_out("ann", number) for _ in range(2)] == [None, "number_taken"]
        assert [recipes["backfill_currency"](client) for _ in range(2)] == [1, 0]
        assert client.get("orders", "ann", number) == {"currency": "EUR"}
