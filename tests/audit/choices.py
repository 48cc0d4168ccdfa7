"""Baskets with `first_of` that race with sales, and whose failures are replayed like commits.

Each round has new rows: two warehouses under one partition key, and a credit under another. It has
few transactions, so that every serial order can be tried.
"""

import asyncio
import contextlib
import itertools
import random
from dataclasses import dataclass, field

import stampede

from audit.record import Observation, Recorder
from audit.sessions import Context

TABLE = "choices"
WAREHOUSES = ["east", "north"]
CREDIT = "credit"
TASK_COUNT = 8
MAX_PAUSE = 0.004
CHOICE_PROMISE = "P2 one serial order explains each choice, and each failure with its rows"

Line = tuple[list[str], int]
"""The rows in order of preference, and the amount to add to the first that stays non-negative."""


@dataclass
class Outcome:
    """What the response to `lines` reported.

    Attributes:
        chosen_rows: The row of each line, if the transaction committed.
        failure: The index of the line that failed, and the values of its rows.
    """

    lines: list[Line]
    has_labels: bool
    chosen_rows: list[str] = field(default_factory=list)
    failure: tuple[int | None, list[int]] | None = None


def replay_outcome(values: dict[str, int], outcome: Outcome) -> dict[str, int] | None:
    """Return the values after `outcome`, or None if it is impossible with `values`."""
    new_values, chosen_rows, failures = dict(values), [], []
    for index, (rows, delta) in enumerate(outcome.lines):
        if chosen_row := next((row for row in rows if new_values[row] + delta >= 0), None):
            new_values[chosen_row] += delta
            chosen_rows.append(chosen_row)
        else:
            failures.append((index, [values[row] for row in rows]))
    if outcome.failure is None:
        return new_values if chosen_rows == outcome.chosen_rows else None
    # Only a transaction with labels must report its first failure.
    return values if outcome.failure in (failures[:1] if outcome.has_labels else failures) else None


def has_serial_order(values: dict[str, int], outcomes: list[Outcome]) -> bool:
    """Return whether some order of the concurrent `outcomes` is possible from `values`."""
    return not outcomes or any(
        has_serial_order(new_values, outcomes[:index] + outcomes[index + 1 :])
        for index, outcome in enumerate(outcomes)
        if (new_values := replay_outcome(values, outcome)) is not None
    )


def _locate_row(name: str, row: str) -> tuple[str, str]:
    return TABLE, f"{name}/{CREDIT}" if row == CREDIT else name


async def _send_lines(
    client: stampede.AsyncClient, name: str, lines: list[Line], has_labels: bool
) -> Outcome:
    transaction = stampede.Transaction()
    for index, (rows, delta) in enumerate(lines):
        transaction.update(
            *_locate_row(name, rows[0]),
            **({"first_of": rows} if len(rows) > 1 else {"sort_key": rows[0]}),
            add={"value": delta},
            conditions=[{"field": "value", "gte": -delta}] if delta < 0 else [],
            label=f"line-{index}" if has_labels and delta < 0 else None,
            return_on_failure=delta < 0,
        )
    try:
        commit = await client.execute(transaction)
    except stampede.ConditionFailedError as error:
        values = [row["value"] if row else -1 for row in error.rows]
        return Outcome(lines, has_labels, failure=(error.operation_index, values))
    chosen_rows = [
        result.sort_key.decode() if isinstance(result, stampede.ChosenResult) else rows[0]
        for (rows, _), result in zip(lines, commit.results, strict=True)
    ]
    return Outcome(lines, has_labels, chosen_rows)


async def _run_round(client: stampede.AsyncClient, name: str, rng: random.Random) -> Observation:
    first, second = rng.sample(WAREHOUSES, 2)
    values = {first: 0, second: rng.choice([1, 2, 2]), CREDIT: 0}
    creation = stampede.Transaction()
    for row, value in values.items():
        creation.put(*_locate_row(name, row), row, row={"value": value})
    await client.execute(creation)
    # The busy depot is the home, so later requests can reach the warehouse before the decision.
    restock = stampede.Transaction().update(TABLE, "depot", add={"value": 1})
    await client.execute(restock.update(TABLE, name, first, add={"value": 1}))
    values[first] += 1
    sale = rng.choice([[([second], -1)], [([CREDIT], 1), ([second], -1)]])
    first_line = rng.choice([([first, second], -1), ([first, second], -1), ([CREDIT], -1)])
    basket = [first_line, ([second], rng.choice([-1, -1, -3]))]
    outcomes = await asyncio.gather(
        _send_lines(client, name, sale, has_labels=False),
        _send_lines(client, name, basket, has_labels=first_line[0] == [CREDIT]),
    )
    is_kept = has_serial_order(values, list(outcomes))
    return Observation(CHOICE_PROMISE, None if is_kept else f"{values} gave {outcomes}")


def run_choice_sessions(context: Context) -> None:
    """Run rounds until the run stops. A round in which a request has no final answer is omitted."""
    recorder = Recorder(context.directory)

    async def run_session(client: stampede.AsyncClient, task_index: int) -> None:
        rng, numbers = random.Random(f"{context.seed}/choices/{task_index}"), itertools.count()
        while not context.is_stopped.value:
            with contextlib.suppress(stampede.OutcomeUnknownError, stampede.RetryableError):
                recorder.write_event(await _run_round(client, f"{task_index}.{next(numbers)}", rng))
            await asyncio.sleep(rng.uniform(0, MAX_PAUSE))

    async def run_sessions() -> None:
        async with stampede.AsyncClient(context.cluster.addresses) as client:
            await asyncio.gather(*(run_session(client, index) for index in range(TASK_COUNT)))

    asyncio.run(run_sessions())
