"""The named kinds of fault, and the order in which a run injects them."""

import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from audit import clocks, commands, copies, large_rows, replacement
from audit.faults import Injector
from audit.local_cluster import wait_until_healthy
from audit.record import FORCED_RECOVERY, UPGRADE, Fault


@dataclass(frozen=True)
class FaultKind:
    """How to inject a fault, and what it allows."""

    inject: Callable[[Injector], None]
    is_single_failure: bool
    needs_processes: bool = True
    needs_disks: bool = False
    needs_network: bool = False
    min_server_count: int = 3


def combine_faults(
    background: Callable[[Injector], None], foreground: Callable[[Injector], None], delay: float
) -> Callable[[Injector], None]:
    """Return a fault that injects `foreground` up to `delay` seconds into `background`."""

    def inject_both(injector: Injector) -> None:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(background, injector)
            time.sleep(injector.rng.uniform(0, delay))
            foreground(injector)
            future.result()

    return inject_both


def _run_commands(injector: Injector) -> None:
    functions = [
        commands.repeat_migrations,
        commands.repeat_backup,
        commands.repeat_export,
        commands.repeat_import_and_archive,
    ]
    with ThreadPoolExecutor(len(functions)) as executor:
        list(executor.map(lambda run_command: run_command(injector), functions))


_migrate, _overload = Injector.migrate_partitions, Injector.overload_cluster
_checkpoint = Injector.force_checkpoints
_isolate, _cut_peers = Injector.isolate_server, Injector.cut_peer_links
_cut_clients, _split = Injector.cut_client_links, Injector.split_network

FAULT_KINDS = {
    "kill": FaultKind(Injector.kill_server, True),
    "stop": FaultKind(Injector.stop_server, True),
    "pause": FaultKind(Injector.pause_server, True),
    "empty-disk": FaultKind(Injector.erase_disk, True),
    "old-disk": FaultKind(Injector.roll_back_disk, True),
    "damaged-disk": FaultKind(Injector.damage_disk, True),
    "drain+kill": FaultKind(combine_faults(Injector.drain_server, Injector.kill_server, 2), True),
    "repair": FaultKind(Injector.outlast_repair_delay, True),
    "migrate": FaultKind(_migrate, True, needs_processes=False),
    "backup": FaultKind(Injector.take_backup, True, needs_processes=False),
    "migrate+kill": FaultKind(combine_faults(_migrate, Injector.kill_server, 1.5), True),
    "migrate+pause": FaultKind(combine_faults(_migrate, Injector.pause_server, 1.5), True),
    "migrate+empty-disk": FaultKind(combine_faults(_migrate, Injector.erase_disk, 1.5), True),
    "backup+kill": FaultKind(combine_faults(Injector.take_backup, Injector.kill_server, 0.2), True),
    "spread+kill": FaultKind(
        combine_faults(Injector.spread_partitions, Injector.kill_server, 0.5), True
    ),
    "replace": FaultKind(replacement.replace_dead_machine, True),
    "migrate+replace": FaultKind(
        combine_faults(_migrate, replacement.replace_dead_machine, 1.5), True
    ),
    "replace-drained": FaultKind(replacement.replace_drained_machine, True, min_server_count=4),
    "commands": FaultKind(_run_commands, True, needs_processes=False),
    "commands+kill": FaultKind(combine_faults(_run_commands, Injector.kill_server, 3), True),
    "commands+kill-all": FaultKind(
        combine_faults(_run_commands, Injector.kill_all_servers, 3), False, needs_disks=True
    ),
    "kill-all+damaged-disk": FaultKind(Injector.kill_all_and_damage_disk, False, needs_disks=True),
    "overload": FaultKind(_overload, False, needs_processes=False),
    "overload+kill": FaultKind(combine_faults(_overload, Injector.kill_server, 3), False),
    "pauses": FaultKind(Injector.alternate_pauses, False),
    "migrate+pauses": FaultKind(combine_faults(_migrate, Injector.alternate_pauses, 0.5), False),
    "two-copies": FaultKind(Injector.lose_two_copies, False, needs_disks=True),
    "kill-all": FaultKind(Injector.kill_all_servers, False, needs_disks=True),
    "migrate+kill-all": FaultKind(
        combine_faults(_migrate, Injector.kill_all_servers, 1.5), False, needs_disks=True
    ),
    "checkpoint": FaultKind(_checkpoint, False, needs_processes=False),
    "checkpoint+kill-all": FaultKind(
        combine_faults(_checkpoint, Injector.kill_all_servers, 2.5), False, needs_disks=True
    ),
    "checkpoint+kill": FaultKind(combine_faults(_checkpoint, Injector.kill_server, 2.5), False),
    "checkpoint+migrate+kill-all": FaultKind(
        combine_faults(_checkpoint, combine_faults(_migrate, Injector.kill_all_servers, 1.5), 1.5),
        False,
        needs_disks=True,
    ),
    "checkpoint+fetch+kill-all": FaultKind(
        combine_faults(_checkpoint, Injector.kill_all_during_fetch, 1.5), False, needs_disks=True
    ),
    "repair+kill-all": FaultKind(Injector.kill_all_during_repair, False, needs_disks=True),
    "full-memory+repair": FaultKind(Injector.repair_with_full_server, False),
    "stop-all": FaultKind(Injector.stop_all_servers, False),
    "full-memory": FaultKind(Injector.exhaust_memory, False),
    "full-disk": FaultKind(Injector.exhaust_disk, False, needs_disks=True),
    "clock-step": FaultKind(clocks.step_clock, True),
    "large-rows": FaultKind(large_rows.copy_large_rows, False, needs_processes=False),
    "promotion": FaultKind(copies.promote_standby, False),
    "slow-backup": FaultKind(copies.restart_slow_backup, False),
    "isolate": FaultKind(_isolate, True, needs_network=True),
    "cut-peers": FaultKind(_cut_peers, True, needs_network=True),
    "cut-clients": FaultKind(_cut_clients, True, needs_network=True),
    "packet-loss": FaultKind(Injector.lose_packets, True, needs_network=True),
    "split": FaultKind(_split, False, needs_network=True),
    "migrate+isolate": FaultKind(combine_faults(_migrate, _isolate, 1.5), True, needs_network=True),
    "migrate+cut-peers": FaultKind(
        combine_faults(_migrate, _cut_peers, 1.5), True, needs_network=True
    ),
    "cut-peers+kill": FaultKind(
        combine_faults(_cut_peers, Injector.kill_server, 2), False, needs_network=True
    ),
    "catch-up+kill": FaultKind(Injector.kill_during_catch_up, False, needs_network=True),
    "cut-clients+kill": FaultKind(
        combine_faults(_cut_clients, Injector.kill_server, 2), False, needs_network=True
    ),
    FORCED_RECOVERY: FaultKind(Injector.force_recovery, False, needs_disks=True),
}


def inject_upgrade(injector: Injector) -> None:
    """Upgrade the servers after a crash that interrupts checkpoints and migrations."""
    time.sleep(injector.rng.uniform(3, 8))
    upgrade = combine_faults(_migrate, replacement.upgrade_after_crash, 1.5)
    _inject_fault(injector, UPGRADE, FaultKind(combine_faults(_checkpoint, upgrade, 1.5), False))


def inject_faults(injector: Injector, names: list[str], deadline: float) -> None:
    """Inject each of `names` in a random order, repeatedly, until the time `deadline`.

    The first round is completed even if it takes longer.
    """
    rounds = (injector.rng.sample(names, len(names)) for _ in itertools.count())
    for fault_index, name in enumerate(itertools.chain.from_iterable(rounds)):
        time.sleep(injector.rng.uniform(0.5, 1.5))
        if time.time() > deadline and fault_index >= len(names):
            return
        _inject_fault(injector, name, FAULT_KINDS[name])


def _inject_fault(injector: Injector, name: str, kind: FaultKind) -> None:
    start_time = time.time()
    print(f"{start_time - injector.start_time:6.1f} s  {name}", flush=True)
    kind.inject(injector)
    if injector.servers:
        wait_until_healthy(injector.cluster)
    injector.recorder.write_event(Fault(name, start_time, time.time(), kind.is_single_failure))
