"""Version 0.3.0 is upgraded one server at a time, rolled back, upgraded again and finalized under load.

A continuous backup, a standby, a feed's consumer and a client of 0.3.0 run beside it, and reads and exports are checked
while the releases are mixed. At the end the source, the
restored backup, the promoted standby and the feed must all hold exactly the committed orders.
"""

import collections
import http.client
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time

from harness import (
    BINARY,
    Cluster,
    create_directory,
    run_reproduction,
    spawn_process,
    wait_until,
)

CLUSTER_NAME = "5e1f09c3"
OLD_BINARY = os.environ["STAMPEDE_82086D5"]
WRITER_COUNT, ITEM_COUNT, INITIAL_STOCK = 8, 4, 10**6
READ_LEVELS = ("strict", "snapshot", "stale")
SERVER_ARGUMENTS = ["--memory-limit", "1GiB", "--shutdown-delay-ms", 0]


def create_checkout(order_id):
    """Returns operations that take a unit from one of two warehouses, on rows below and above 4 KiB."""
    generator = random.Random(order_id)
    items = [f"item-{index}" for index in generator.sample(range(ITEM_COUNT), 2)]
    take_unit = {
        "op": "update",
        "table": "stock",
        "add": {"available": -1},
        "if": [{"field": "available", "gte": 1}],
    }
    return [
        {**take_unit, "key": items[0], "first_of": ["empty", "east"]},
        {**take_unit, "key": items[1], "sort_key": "east"},
        {
            "op": "insert",
            "table": "orders",
            "key": order_id,
            "row": {"items": items, "warehouse": {"$chosen": 0}},
        },
        {"op": "put", "table": "carts", "key": order_id, "row": {}, "ttl_ms": 500},
    ]


class Load:
    """Resends each checkout under its key until it has committed. The first writer is the command of 0.3.0."""

    def __init__(self, cluster):
        self.cluster, self.orders, self.errors, self.is_running = cluster, [], [], True
        self.threads = [
            threading.Thread(target=self.run_writer, args=[index], daemon=True)
            for index in range(WRITER_COUNT)
        ]
        self.read_counts = dict.fromkeys(READ_LEVELS, 0)
        self.threads += [
            threading.Thread(target=self.run_reader, args=[level], daemon=True)
            for level in READ_LEVELS
        ]
        for thread in self.threads:
            thread.start()

    def send_checkout(self, order_id, uses_old_client):
        """Returns whether the checkout is known to have committed."""
        operations = create_checkout(order_id)
        if uses_old_client:
            request = json.dumps({"operations": operations, "idempotency_key": order_id})
            result = self.cluster.run_command("transact", request, binary=OLD_BINARY)
            if result.returncode not in (0, 4, 5):
                self.errors.append(result.stderr)
            return result.returncode == 0
        server_id = random.choice(self.cluster.server_ids)
        body = {"operations": operations, "idempotency_key": order_id}
        try:
            status, reply = self.cluster.send_request("POST", "/v1/transactions", body, server_id)
        except (OSError, http.client.HTTPException):
            return False
        if status not in (200, 503, 504):
            self.errors.append(reply)
        return status == 200

    def run_writer(self, index):
        for sequence in itertools.takewhile(lambda _: self.is_running, itertools.count()):
            order_id = f"order-{index}-{sequence}"
            while not self.send_checkout(order_id, index == 0):
                if self.errors:
                    return
                time.sleep(0.02)
            self.orders.append(order_id)
            time.sleep(0.01)

    def run_reader(self, level):
        """Each checkout takes two units, so a read sees an even number. Only a stale one may lack earlier checkouts."""
        reads = [
            {"op": "get", "table": "stock", "key": f"item-{index}", "sort_key": "east"}
            for index in range(ITEM_COUNT)
        ]
        while self.is_running:
            time.sleep(0.01)
            min_count = 0 if level == "stale" else 2 * len(self.orders)
            server_id = random.choice(self.cluster.server_ids)
            try:
                reply = self.cluster.fetch_json(
                    "/v1/transactions", {"operations": reads, "consistency": level}, server_id
                )
            except (OSError, http.client.HTTPException):
                continue
            if reply["status"] == "committed":
                sold_count = sum(
                    INITIAL_STOCK - result["row"]["available"] for result in reply["results"]
                )
                if sold_count % 2 or sold_count < min_count:
                    self.errors.append(f"a {level} read got {sold_count=} with {min_count=}")
                self.read_counts[level] += 1

    def wait_for_commits(self):
        """Waits for further checkouts, and for a read at each level."""
        count, read_counts = len(self.orders) + 5 * WRITER_COUNT, dict(self.read_counts)

        def has_progress():
            has_reads = all(self.read_counts[level] > read_counts[level] for level in READ_LEVELS)
            return len(self.orders) >= count and has_reads

        assert wait_until(lambda: has_progress() or self.errors, 30) and not self.errors, (
            self.errors
        )

    def stop_writers(self):
        self.is_running = False
        for thread in self.threads:
            thread.join(60)
        assert not any(thread.is_alive() for thread in self.threads) and not self.errors, (
            self.errors
        )


class Consumer:
    def __init__(self):
        self.cursor, self.positions, self.orders = {}, {}, []

    def read_page(self, cluster):
        """Returns whether the page was empty."""
        page = cluster.fetch_json("/v1/feeds/read", {"feed": "orders", **self.cursor})
        if "error" in page:
            assert page["error"]["code"] in ("unavailable", "timeout", "overloaded"), page
            return False
        assert page["lost_count"] == 0, page
        self.cursor = {"cursor": page["cursor"]}
        for change in page["changes"]:
            if change["position"] > self.positions.get(change["partition"], ""):
                self.positions[change["partition"]] = change["position"]
                self.orders.append(change["key"])
        return not page["changes"]


def send_sold_out_checkout(cluster, key, binary):
    """Returns the error of a checkout of the item `gone` under key."""
    take_unit = {
        "op": "update",
        "table": "sales",
        "key": "gone",
        "add": {"available": -1},
        "if": [{"field": "available", "gte": 1}],
        "label": "sold out",
    }
    request = json.dumps({"operations": [take_unit], "idempotency_key": key})
    error = json.loads(cluster.run_command("transact", request, "--json", binary=binary).stdout)[
        "error"
    ]
    assert error["code"] == "condition_failed", error
    return error


def audit_failures(cluster, name, failures):
    """Returns the keys of failures whose resend gets another error although the item is in stock."""
    cluster.put_row("sales", "gone", {"available": 100})
    return [
        f"{name}: the resend of {key} got {error}"
        for (key, expected), binary in itertools.product(failures.items(), (OLD_BINARY, BINARY))
        if (error := send_sold_out_checkout(cluster, key, binary)) != expected
    ]


def audit_rows(cluster, name, expected_orders, binary=BINARY, is_under_load=False):
    """Returns the differences between an export by binary and expected_orders. A load may add further orders."""
    export = cluster.run_command("export", "--output", "-", binary=binary)
    assert export.returncode == 0, f"{name}: {export.stderr[-800:]}"
    lines = map(json.loads, export.stdout.splitlines())
    rows = {(line["table"], line["key"], line.get("sort_key", "")): line["row"] for line in lines}
    orders = {key: row for (table, key, _), row in rows.items() if table == "orders"}
    sold_counts = collections.Counter(item for row in orders.values() for item in row["items"])
    problems = [f"{name}: {len(orders)} orders instead of {len(expected_orders)}"] * (
        not set(expected_orders) <= set(orders)
        if is_under_load
        else set(orders) != set(expected_orders)
    )
    problems += [
        f"{name}: {key} is {row}" for key, row in orders.items() if row["warehouse"] != "east"
    ]
    for item, sold_count in sold_counts.items():
        if (stock := rows["stock", item, "east"]["available"]) != INITIAL_STOCK - sold_count:
            problems.append(f"{name}: {item} has {stock} units after {sold_count} sales")
    return problems


def main():
    source, standby = (
        Cluster(
            name=CLUSTER_NAME,
            binary=OLD_BINARY,
            server_arguments=SERVER_ARGUMENTS,
            worker_count=worker_count,
        ).create_cluster()
        for worker_count in (2, 1)
    )
    for index in range(ITEM_COUNT):
        row = {"available": INITIAL_STOCK, "description": "x" * (index % 2 * 5000)}
        source.commit_transaction(
            [
                {
                    "op": "put",
                    "table": "stock",
                    "key": f"item-{index}",
                    "sort_key": "east",
                    "row": row,
                }
            ]
        )
    source.check_command("feed", "create", "orders", "--table", "orders")
    location, log_path = create_directory() / "backup", create_directory() / "copies.log"

    def start_copies(binary):
        return [
            spawn_process(
                source.build_command("backup", "--follow", "--output", location, binary=binary),
                log_path,
            ),
            spawn_process(
                standby.build_command("standby", "--source", source.get_seeds(), binary=binary),
                log_path,
            ),
        ]

    copies, load, consumer = start_copies(OLD_BINARY), Load(source), Consumer()
    assert standby.wait_for_cut()

    failures, problems = {}, []

    def record_failure():
        key = f"sold-out-{len(failures)}"
        failures[key] = send_sold_out_checkout(source, key, OLD_BINARY)

    def replace_program(cluster, binary, signal_number=signal.SIGTERM, is_finalized=False):
        cluster.binary = binary
        for server_id in cluster.server_ids:
            cluster.stop_servers(server_id, signal_number=signal_number)
            cluster.start_servers(server_id)
            cluster.wait_until_ready(60)
            assert len(cluster.list_running_servers()) == 3, cluster.read_log(server_id)[-800:]
            load.wait_for_commits()
            consumer.read_page(source)
            if cluster is source:
                program = BINARY if is_finalized or server_id == 2 else OLD_BINARY
                name = f"the export after the start of server {server_id}"
                problems.extend(audit_rows(source, name, list(load.orders), program, True))
        record_failure()

    for binary, signal_number in [
        (BINARY, signal.SIGTERM),
        (OLD_BINARY, signal.SIGKILL),
        (BINARY, signal.SIGTERM),
    ]:
        for cluster in standby, source:
            replace_program(cluster, binary, signal_number)
    for process in copies:
        assert process.poll() is None, log_path.read_text()[-800:]
        process.terminate()
        process.wait(60)
    copies = start_copies(BINARY)
    for cluster in standby, source:
        cluster.check_command("upgrade", "finalize")
        status = json.loads(cluster.check_command("upgrade", "status", "--json"))
        assert status["active_version"] == status["servers"][0]["versions"]["supported"]["max"]
    load.wait_for_commits()
    record_failure()
    replace_program(source, BINARY, is_finalized=True)
    load.stop_writers()

    problems += audit_rows(source, "source", load.orders)
    for order_id in load.orders[:: len(load.orders) // 50]:
        reply = source.run_transaction(create_checkout(order_id), idempotency_key=order_id)
        problems += [f"the resend of {order_id} got {reply}"] * (not reply.get("replayed"))
    source.check_command("verify")
    problems += audit_failures(source, "source", failures)
    source.put_row("markers", "last", {})
    export_command = [BINARY, "export", "--input", location, "--table", "markers", "--output", "-"]
    assert wait_until(lambda: subprocess.run(export_command, capture_output=True).stdout, 60), (
        log_path.read_text()[-800:]
    )
    standby.check_command("standby", "switchover", "--source", source.get_seeds())
    source.destroy_cluster()
    problems += audit_rows(standby, "standby", load.orders)
    problems += audit_failures(standby, "standby", failures)
    assert wait_until(lambda: consumer.read_page(standby), 60)
    problems += [f"the feed has {len(consumer.orders)} orders"] * (
        sorted(consumer.orders) != sorted(load.orders)
    )
    restored = Cluster(binary=OLD_BINARY, server_arguments=SERVER_ARGUMENTS).create_cluster()
    refusal = restored.run_command("restore", "--input", location, binary=BINARY).stderr
    problems += [f"0.3.0 got the backup: {refusal}"] * ("needs cluster version" not in refusal)
    restored.destroy_cluster()
    restored = Cluster(server_arguments=SERVER_ARGUMENTS).create_cluster()
    restored.check_command("restore", "--input", location)
    problems += audit_rows(restored, "restore", load.orders)
    problems += audit_failures(restored, "restore", failures)
    return bool(
        problems
    ), f"{len(problems)} differences after {len(load.orders)} orders: {problems[:5]}"


run_reproduction(main)
