"""One run: the workload under faults, then the final status queries, reads and restores."""

import contextlib
import ctypes
import multiprocessing
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import stampede

from audit import large_rows, state, workload
from audit.background import run_background_sale
from audit.baskets import run_basket_sessions
from audit.cancellations import run_cancelling_sessions
from audit.choices import run_choice_sessions
from audit.commands import run_and_count_kills
from audit.failing_clients import run_failing_clients
from audit.faults import Injector
from audit.feeds import consume_feed, observe_feed
from audit.interfaces import Cluster
from audit.local_cluster import Server, run_local_cluster, wait_until, wait_until_healthy
from audit.locks import run_lock_sessions
from audit.metrics import EQUAL_COPIES_PROMISE, has_no_intents, sample_metrics
from audit.probes import run_probes
from audit.record import Observation, Recorder, State, load_record
from audit.schedule import inject_faults, inject_upgrade
from audit.sessions import (
    STATUS_THREAD_COUNT,
    Context,
    query_status,
    run_sessions,
    run_status_queries,
)
from audit.shop.sessions import create_stock, query_key, run_shop_sessions
from audit.shop.states import export_final_state, export_past_states, export_state, follow_cluster

MAX_PENDING_QUERIES = 1000
RESTORED_KEY_COUNT = 200


@dataclass(frozen=True)
class RunOptions:
    """The settings of a run. `session_count` is per process."""

    directory: Path
    duration: float
    seed: int
    fault_names: list[str]
    process_count: int
    session_count: int
    background_rate: int
    old_binary: Path | None
    has_continuous_backup: bool


def record_run(options: RunOptions, cluster: Cluster, servers: list[Server]) -> None:
    """Write the record of a run against the empty `cluster` to `options.directory`."""
    recorder = Recorder(options.directory)
    wait_until_healthy(cluster)
    location = options.directory / "continuous-backup"
    with sample_metrics(cluster, recorder), contextlib.ExitStack() as stack:
        stack.enter_context(consume_feed(cluster, options.directory))
        if options.has_continuous_backup:
            stack.enter_context(follow_cluster(cluster, location))
        final_state = _run_workload(options, cluster, servers, recorder)
        recorder.write_event(export_final_state(cluster))
    list_count, sku_count = len(final_state.lists), len(final_state.stock)
    recorder.write_event(final_state)
    record, rng = load_record(options.directory), random.Random(options.seed)
    for observation in observe_feed(record):
        recorder.write_event(observation)
    if options.has_continuous_backup:
        for event in export_past_states(cluster.binary, location, record.faults, rng):
            recorder.write_event(event)
        shutil.rmtree(location)
    recorder.write_event(_observe_copies(cluster))
    recorder.write_event(_observe_intents(cluster))
    for server in servers:
        recorder.write_event(
            Observation("no server panics", "\n".join(server.find_panics()) or None)
        )

    partition_count = len(cluster.get_json("/v1/cluster")["partitions"])
    paths = sorted(options.directory.glob("*.backup"))
    for path in paths:
        directory = path.with_suffix(".restore")
        arguments = [f"--partitions={partition_count}"]
        with run_local_cluster(cluster.binary, directory, arguments) as (target, _):
            _restore_with_interruptions(target, path, recorder)
            with stampede.Client(target.addresses) as client:
                rows = state.read_state(client, "backup", float(path.stem), list_count, sku_count)
                shop_state = export_state(target, "restored", float(path.stem))
                orders = rng.choices(record.orders, k=RESTORED_KEY_COUNT)
                shop_state.statuses = {order.name: query_key(client, order) for order in orders}
                recorder.write_event(shop_state)
                recorder.write_event(large_rows.observe_totals(target, "restored"))
        recorder.write_event(rows)
    for path in paths:
        path.unlink()


def _run_workload(
    options: RunOptions, cluster: Cluster, servers: list[Server], recorder: Recorder
) -> State:
    """Run the clients under faults, settle their requests, and return the final rows."""
    sku_count = int(options.duration * workload.SKUS_PER_SECOND)
    with stampede.Client(cluster.addresses) as client:
        state.create_rows(client, sku_count)
        create_stock(client)
        large_rows.create_accounts(client)

    # The sale of an upgrade stays a client of the old release throughout.
    sale_cluster = replace(cluster, binary=options.old_binary or cluster.binary)
    with run_background_sale(
        sale_cluster, options.background_rate, options.duration, options.directory, recorder
    ):
        start_time = time.time()
        rng = random.Random(options.seed)
        injector = Injector(cluster, servers, options.directory, recorder, rng, start_time)
        _run_clients(options, injector, sku_count)
        elapsed_time = time.time() - start_time
    list_count = int(elapsed_time * workload.LISTS_PER_SECOND) + workload.ACTIVE_LIST_COUNT

    wait_until_healthy(cluster)
    with stampede.Client(cluster.addresses) as client:
        _settle_requests(client, options.directory, recorder)
        recorder.write_event(state.observe_expiry(client))
        return state.read_state(client, "final", time.time(), list_count, sku_count)


def _restore_with_interruptions(cluster: Cluster, path: Path, recorder: Recorder) -> None:
    result, kill_count = run_and_count_kills(cluster, "restore", "--input", str(path))
    # The previous attempt may have been killed after its last write.
    was_complete = kill_count > 0 and "already been restored" in result.stderr
    violation = result.stderr if result.returncode and not was_complete else None
    recorder.write_event(Observation("an interrupted restore continues", violation))


def _run_clients(options: RunOptions, injector: Injector, sku_count: int) -> None:
    spawner = multiprocessing.get_context("spawn")
    context = Context(
        injector.cluster,
        options.directory,
        options.seed,
        injector.start_time,
        sku_count,
        options.session_count,
        spawner.RawValue(ctypes.c_bool),
        spawner.RawValue(ctypes.c_int),
        spawner.Queue(MAX_PENDING_QUERIES),
    )
    processes = [
        spawner.Process(target=run_probes, args=(context,)),
        spawner.Process(target=run_lock_sessions, args=(context,)),
        spawner.Process(target=run_basket_sessions, args=(context,)),
        spawner.Process(target=run_failing_clients, args=(context,)),
        *(
            spawner.Process(target=run_sessions, args=(context, index))
            for index in range(options.process_count)
        ),
    ]
    targets = run_shop_sessions, run_choice_sessions, run_cancelling_sessions
    processes += [spawner.Process(target=target, args=(context,)) for target in targets]
    for process in processes:
        process.start()
    try:
        deadline = injector.start_time + options.duration
        if options.old_binary:
            inject_upgrade(injector)
        processes.append(spawner.Process(target=run_status_queries, args=(context,)))
        processes[-1].start()
        if options.fault_names:
            inject_faults(injector, options.fault_names, deadline)
        else:
            time.sleep(options.duration)
    finally:
        context.is_stopped.value = True
        for process in processes:
            process.join()
    if exit_codes := [process.exitcode for process in processes if process.exitcode]:
        raise RuntimeError(f"client processes failed with exit codes {exit_codes}")


def _settle_requests(client: stampede.Client, directory: Path, recorder: Recorder) -> None:
    requests = [
        request
        for request in load_record(directory).requests
        if request.is_write() and (request.idempotency_key or request.transaction_id)
    ]
    with ThreadPoolExecutor(STATUS_THREAD_COUNT * 4) as executor:
        for answer in executor.map(lambda request: query_status(client, request), requests):
            recorder.write_event(answer)


def _observe_copies(cluster: Cluster) -> Observation:
    result = cluster.run_command("verify")
    violation = result.stdout + result.stderr if result.returncode else None
    return Observation(EQUAL_COPIES_PROMISE, violation)


def _observe_intents(cluster: Cluster) -> Observation:
    promise = "P3 no row stays in doubt"
    try:
        wait_until(lambda: has_no_intents(cluster), "no server holds an intent")
    except TimeoutError as error:
        return Observation(promise, str(error))
    rows = cluster.get_json("/v1/cluster")["in_doubt_rows"]
    return Observation(promise, f"in doubt: {rows}" if rows else None)
