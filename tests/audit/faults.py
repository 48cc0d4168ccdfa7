"""The faults. Each returns with every server running, but may not wait for recovery."""

import contextlib
import functools
import itertools
import json
import multiprocessing
import random
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import stampede

from audit.damage import damage_directory
from audit.interfaces import Cluster, call_native, send_http
from audit.local_cluster import Server, wait_until, wait_until_healthy
from audit.network import CLIENT_ID, Link, drop_packets
from audit.probes import send_overload
from audit.record import RETRYABLE_CODES, UNKNOWN_CODE, Json, Observation, Recorder
from audit.shop.model import ITEM_COUNT
from audit.workload import ACTIVE_LIST_COUNT, LISTS_PER_SECOND

REPAIR_DELAY = 10.0
LIMIT_NOTICE_DELAY = 3.0
PACKET_LOSS_PERCENT = 20
LARGE_ROW_BYTES = 100_000
LARGE_ROW_COUNT = 200


@dataclass
class Injector:
    """Injects faults. `servers` is empty for a cluster whose processes it does not control."""

    cluster: Cluster
    servers: list[Server]
    directory: Path
    recorder: Recorder
    rng: random.Random
    start_time: float

    def kill_server(self) -> None:
        """Kill a server, and restart it before or after its failure is detected."""
        self._restart_server(signal.SIGKILL, self.rng.choice([0, 0.2, 2]))

    def stop_server(self) -> None:
        """Restart a server gracefully."""
        self._restart_server(signal.SIGTERM, 0)

    def outlast_repair_delay(self) -> None:
        """Kill a server, and restart it while its copies are being rebuilt elsewhere."""
        self._restart_server(signal.SIGKILL, REPAIR_DELAY + self.rng.uniform(0.5, 3))

    def pause_server(self) -> None:
        """Freeze a server for about the failure timeout, or for much longer."""
        server = self.rng.choice(self.servers)
        server.send_signal(signal.SIGSTOP)
        time.sleep(self.rng.choice([0.15, 0.25, 1.5, 4]))
        server.send_signal(signal.SIGCONT)

    def alternate_pauses(self) -> None:
        """Freeze random servers in quick succession, so that elections overlap."""
        for _ in range(12):
            servers = self.rng.sample(self.servers, self.rng.randint(1, 2))
            for server in servers:
                server.send_signal(signal.SIGSTOP)
            time.sleep(self.rng.uniform(0.1, 0.5))
            for server in servers:
                server.send_signal(signal.SIGCONT)

    def isolate_server(self) -> None:
        """Cut a server off from its peers, and in half of the cases from the clients too."""
        server_id, *peer_ids = self._shuffle_server_ids()
        self._cut_links([server_id], peer_ids + self.rng.choice([[], [CLIENT_ID]]))

    def cut_peer_links(self) -> None:
        """Cut a server off from some of its peers, but not from all."""
        server_id, *peer_ids = self._shuffle_server_ids()
        self._cut_links([server_id], peer_ids[: self.rng.randrange(1, len(peer_ids))])

    def cut_client_links(self) -> None:
        """Cut the clients off from a server that its peers still reach."""
        self._cut_links(self._shuffle_server_ids()[:1], [CLIENT_ID])

    def split_network(self) -> None:
        """Cut two servers off from the others, while the clients reach all."""
        server_ids = self._shuffle_server_ids()
        self._cut_links(server_ids[:2], server_ids[2:])

    def lose_packets(self) -> None:
        """Drop `PACKET_LOSS_PERCENT` of the packets that a server sends, for four seconds."""
        server_id, *peer_ids = self._shuffle_server_ids()
        links = [(server_id, receiver) for receiver in [*peer_ids, CLIENT_ID]]
        with drop_packets(self.cluster, links, PACKET_LOSS_PERCENT):
            time.sleep(4)

    def erase_disk(self) -> None:
        """Restart a server with an empty disk."""
        self._restart_without_disk(self.rng.choice(self.servers))

    def _restart_without_disk(self, server: Server) -> None:
        server.stop_process()
        server.replace_disk(None)
        server.start_process()

    def roll_back_disk(self) -> None:
        """Restart a server with its disk of a few seconds earlier."""
        server = self.rng.choice(self.servers)
        server.stop_process()
        old_disk = server.copy_disk()
        server.start_process()
        wait_until_healthy(self.cluster)
        time.sleep(1)
        server.stop_process()
        server.replace_disk(old_disk)
        server.start_process()

    def damage_disk(self) -> None:
        """Restart a server with a damaged data directory."""
        server = self.rng.choice(self.servers)
        server.stop_process()
        damage_directory(server.data_directory, self.rng)
        server.start_process()

    def kill_all_and_damage_disk(self) -> None:
        """Kill all servers at once, and restart them, one with a damaged data directory."""
        self._kill_processes()
        damaged_server = self.rng.choice(self.servers)
        damage_directory(damaged_server.data_directory, self.rng)
        for server in self.servers:
            server.start_process()
        self._recover_from_lost_disk(damaged_server)

    def exhaust_memory(self) -> None:
        """Run a server with a memory limit that it already exceeds."""
        self._exceed_limit("--memory-limit=1MiB")

    def exhaust_disk(self) -> None:
        """Run a server with a disk limit that it already exceeds."""
        self._exceed_limit("--disk-limit=100MiB")

    def drain_server(self) -> None:
        """Drain a server for three seconds, if the others can take its copies."""
        server_id = str(self.rng.choice(self.servers).server_id)
        if self.cluster.run_command("drain", server_id, "--no-wait").returncode == 0:
            time.sleep(3)
            wait_until(
                lambda: self.cluster.run_command("drain", server_id, "--cancel").returncode == 0,
                f"the drain of server {server_id} is cancelled",
            )

    def stop_all_servers(self) -> None:
        """Stop all servers gracefully at once, and restart them."""
        with ThreadPoolExecutor(len(self.servers)) as executor:
            list(executor.map(lambda server: server.stop_process(signal.SIGTERM), self.servers))
        for server in self.servers:
            server.start_process()

    def force_recovery(self) -> None:
        """Kill all servers, and run `recover --trust-disks` before the last one restarts."""
        *servers, last_server = self.rng.sample(self.servers, len(self.servers))
        self._kill_processes()
        for server in servers:
            server.start_process()
        time.sleep(1)
        wait_until(
            lambda: self.cluster.run_command("recover", "--trust-disks", "--yes").returncode == 0,
            "`recover --trust-disks` succeeds",
        )
        time.sleep(1)
        last_server.start_process()

    def kill_all_servers(self) -> None:
        """Kill all servers at once, and restart them, in half of the cases one without its disk."""
        self._kill_processes()
        erased_server = self.rng.choice(self.servers) if self.rng.random() < 0.5 else None
        if erased_server:
            erased_server.replace_disk(None)
        for server in self.rng.sample(self.servers, len(self.servers)):
            server.start_process()
            time.sleep(self.rng.uniform(0, 0.3))
        if erased_server:
            self._recover_from_lost_disk(erased_server)

    def _recover_from_lost_disk(self, server: Server) -> None:
        """Run `recover --trust-disks` if the lost state of `server` alone blocks partitions."""

        def try_recovery() -> bool:
            result = self.cluster.run_command("recover")
            if result.returncode != 0:
                return False
            plan = json.loads(result.stdout)["plan"]
            blocked = [entry for entry in plan["partitions"] if entry["remedy"] == "trust_disks"]
            if blocked and all(
                (entry["unreachable_servers"], entry["stateless_servers"])
                == ([], [server.server_id])
                for entry in blocked
            ):
                self.cluster.run_command("recover", "--trust-disks", "--yes")
            return not plan["partitions"]

        wait_until(try_recovery, "every partition has a primary")

    def kill_all_during_repair(self) -> None:
        """Kill a server, and all others while its copies are being rebuilt."""
        self.rng.choice(self.servers).stop_process()
        time.sleep(REPAIR_DELAY + self.rng.uniform(0.5, 2))
        self.kill_all_servers()

    def kill_all_during_fetch(self) -> None:
        """Restart a server with an empty disk, and kill all while it fetches its partitions."""
        erased_server = self.rng.choice(self.servers)
        self._restart_without_disk(erased_server)
        time.sleep(self.rng.uniform(0.1, 1.5))
        self._kill_processes()
        for server in self.servers:
            server.start_process()
        self._recover_from_lost_disk(erased_server)

    def kill_during_catch_up(self) -> None:
        """Isolate a server, and kill a random one just after the links return."""
        self.isolate_server()
        time.sleep(self.rng.uniform(0, 0.5))
        self.kill_server()

    def repair_with_full_server(self) -> None:
        """Lose a server while another is at its memory limit. Expect no new copy on the latter."""
        full_server, lost_server = self.rng.sample(self.servers, 2)
        with self._run_with_limit(full_server, "--memory-limit=1MiB"):
            old_indexes = self._get_partition_indexes(full_server)
            lost_server.stop_process()
            time.sleep(REPAIR_DELAY + 3)
            new_indexes = self._get_partition_indexes(full_server) - old_indexes
            lost_server.start_process()
            wait_until_healthy(self.cluster)
        violation = f"server {full_server.server_id} got {new_indexes}" if new_indexes else None
        self.recorder.write_event(Observation("a full server receives no copy", violation))

    def lose_two_copies(self) -> None:
        """Expect refusals while two copies are down, and while their servers run without disks."""
        key = f"refusal-{self.rng.random()}"
        # A move to the third server during the fault would leave two copies.
        with self._pause_balancing(), stampede.Client(self.cluster.addresses) as client:
            lost_ids = self.rng.sample(self._get_partition(key)["replicas"], 2)
            servers = [server for server in self.servers if server.server_id in lost_ids]
            for server in servers:
                server.stop_process()
            self._expect_refusal(client, key)
            disks = [server.copy_disk() for server in servers]
            for server in servers:
                server.replace_disk(None)
                server.start_process()
            for _ in range(3):
                self._expect_refusal(client, key)
            for server in servers:
                server.stop_process()
            for server, disk in zip(servers, disks, strict=True):
                server.replace_disk(disk)
                server.start_process()
            wait_until_healthy(self.cluster)

    def migrate_partitions(self) -> None:
        """Move the partitions of the lists in use to random servers, for three seconds."""
        deadline, server_ids = time.monotonic() + 3, self.cluster.get_server_ids()

        def migrate_repeatedly(rng: random.Random) -> None:
            while time.monotonic() < deadline:
                key = self.draw_active_key(rng)
                address = rng.choice(self.cluster.http_addresses)
                status, location = send_http(address, f"/v1/locate?key={key}", None, 1)
                if status == 200:
                    path = f"/v1/partitions/{location['partition']}/migrate"
                    target = rng.choice(server_ids)
                    send_http(address, path, {"to": target}, 2)
                time.sleep(0.01)

        with ThreadPoolExecutor(8) as executor:
            rngs = [random.Random(self.rng.random()) for _ in range(8)]
            list(executor.map(migrate_repeatedly, rngs))

    def spread_partitions(self) -> None:
        """Run `balance spread` five times, with random weights for the items of the shop."""
        for _ in range(5):
            keys = map(str, self.rng.choices(range(ITEM_COUNT), k=2 * ITEM_COUNT))
            self.cluster.run_command("balance", "spread", "--timeout=5", *keys)

    def overload_cluster(self) -> None:
        """Offer more work than the cluster can do, for four seconds."""
        context = multiprocessing.get_context("spawn")
        process = context.Process(target=send_overload, args=(self.cluster, 4))
        process.start()
        process.join()

    def force_checkpoints(self) -> None:
        """Overwrite large rows for three seconds, so that the logs are checkpointed and reused."""
        deadline = time.monotonic() + 3
        # The log stores the first value compressed, and the second as it is.
        values = [bytes(LARGE_ROW_BYTES), self.rng.randbytes(LARGE_ROW_BYTES)]
        with stampede.Client(self.cluster.addresses) as client:
            while time.monotonic() < deadline:
                transaction = stampede.Transaction()
                for key in self.rng.sample(range(LARGE_ROW_COUNT), 8):
                    transaction.put("padding", str(key), row={"padding": values[key % 2]})
                call_native(functools.partial(client.execute, transaction, timeout=1))

    def take_backup(self) -> None:
        """Write a backup whose name is its start time. It is restored and checked after the run."""
        path = self.directory / f"{time.time()}.backup"
        result = self.cluster.run_command("backup", "--output", str(path))
        if result.returncode != 0:
            print(f"the backup failed: {result.stderr.strip()}", flush=True)

    def draw_active_key(self, rng: random.Random) -> str:
        """Return the partition key of one of the lists in use."""
        first_list = int((time.time() - self.start_time) * LISTS_PER_SECOND)
        return f"list-{first_list + rng.randrange(ACTIVE_LIST_COUNT)}"

    def _shuffle_server_ids(self) -> list[int]:
        """Return the ids by which a `Link` names the servers, in a random order."""
        servers = self.rng.sample(self.servers, len(self.servers))
        return [server.address_number for server in servers]

    def _cut_links(self, first_ids: list[int], second_ids: list[int]) -> None:
        """Drop all packets between the two groups, in one direction or in both."""
        forward: list[Link] = list(itertools.product(first_ids, second_ids))
        backward: list[Link] = list(itertools.product(second_ids, first_ids))
        links = self.rng.choice([forward, backward, forward + backward])
        print(f"          links {links}", flush=True)
        with drop_packets(self.cluster, links, 100):
            time.sleep(self.rng.choice([2, 5]))

    def _exceed_limit(self, flag: str) -> None:
        """Restart a follower with `flag`. Its partition must refuse growth, but not deletes."""
        key = f"limit-{self.rng.random()}"
        with self._pause_balancing(), stampede.Client(self.cluster.addresses) as client:
            client.execute(stampede.Transaction().put("limits", key, "old", row={}))
            partition = self._get_partition(key)
            follower_ids = set(partition["replicas"]) - {partition["primary"]}
            followers = [server for server in self.servers if server.server_id in follower_ids]
            insert = stampede.Transaction().put("limits", key, "new", row={})
            delete = stampede.Transaction().delete("limits", key, "old")
            with self._run_with_limit(self.rng.choice(followers), flag):
                codes = [
                    call_native(functools.partial(client.execute, transaction, timeout=2)).code
                    for transaction in (insert, delete)
                ]
        is_kept = codes == ["out_of_memory", "committed"]
        violation = None if is_kept else f"with {flag}, an insert and a delete got {codes}"
        self.recorder.write_event(Observation("a full follower refuses only growth", violation))

    @contextlib.contextmanager
    def _run_with_limit(self, server: Server, flag: str) -> Iterator[None]:
        def restart_with_flags(*flags: str) -> None:
            server.stop_process()
            server.start_process(*flags)
            wait_until_healthy(self.cluster)
            time.sleep(LIMIT_NOTICE_DELAY)

        restart_with_flags(flag)
        yield
        restart_with_flags()

    @contextlib.contextmanager
    def _pause_balancing(self) -> Iterator[None]:
        self.cluster.run_command("balance", "pause").check_returncode()
        wait_until(lambda: not self.cluster.get_json("/v1/cluster")["migrations"], "no move runs")
        yield
        self.cluster.run_command("balance", "resume").check_returncode()

    def _get_partition(self, key: str) -> Json:
        index = self.cluster.get_json(f"/v1/locate?key={key}")["partition"]
        partition: Json = self.cluster.get_json("/v1/cluster")["partitions"][index]
        return partition

    def _get_partition_indexes(self, server: Server) -> set[int]:
        partitions = enumerate(self.cluster.get_json("/v1/cluster")["partitions"])
        return {index for index, entry in partitions if server.server_id in entry["replicas"]}

    def _kill_processes(self) -> None:
        for server in self.servers:
            server.send_signal(signal.SIGKILL)
        for server in self.servers:
            server.stop_process()

    def _restart_server(self, signal_number: signal.Signals, downtime: float) -> None:
        server = self.rng.choice(self.servers)
        server.stop_process(signal_number)
        time.sleep(downtime)
        server.start_process()

    def _expect_refusal(self, client: stampede.Client, key: str) -> None:
        read = stampede.Transaction().get("refusals", key)
        write = stampede.Transaction().put("refusals", key, row={})
        codes = {
            call_native(lambda: client.execute(read, timeout=0.5)).code,
            call_native(lambda: client.execute(write, timeout=0.5)).code,
        }
        is_refused = codes <= RETRYABLE_CODES | {UNKNOWN_CODE}
        violation = None if is_refused else f"key {key} was answered with {sorted(codes)}"
        self.recorder.write_event(Observation("P5 one copy refuses work", violation))
