"""What every client must do. Each test runs a scenario of drivers/ in each language."""

import contextlib
import itertools
import json
import math
import signal
import subprocess
import time
import uuid

import pytest
import stampede
from harness import BINARY, DRIVER_COMMANDS, Cluster, run_driver, run_local_cluster
from stampede import Transaction

REQUEST_TIMEOUT_MS = 1500
"""The default timeout of a driver whose requests are meant to time out."""

DEBITED = {"balance": -30}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("cluster"))) as cluster:
        cluster.run_command("init", "--partitions=16")
        yield cluster


@pytest.fixture(scope="module")
def secure_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("secure")
    with run_local_cluster(directory, "--partitions=16", "--tls") as addresses:
        yield addresses, directory / "credentials"


@pytest.fixture
def client(cluster):
    with stampede.Client(f"{cluster.addresses},unix:{cluster.proxy_socket}", timeout=60) as client:
        yield client


@pytest.fixture
def table():
    return uuid.uuid4().hex


@pytest.fixture(params=DRIVER_COMMANDS)
def language(request):
    return request.param


@pytest.fixture
def start_scenario(language, cluster, table):
    with contextlib.ExitStack() as drivers:

        def start_scenario(scenario, argument="", timeout_ms=60_000, **variables):
            defaults = {"STAMPEDE_CLUSTER": cluster.addresses, "STAMPEDE_TOKEN": "wrong-token"}
            arguments = [scenario, table, str(argument), str(timeout_ms)]
            return drivers.enter_context(run_driver(language, arguments, defaults | variables))

        yield start_scenario


@pytest.fixture
def run_scenario(start_scenario):
    return lambda *arguments, **options: start_scenario(
        *arguments, **options
    ).read_remaining_lines()


def wait_until(predicate):
    deadline = time.monotonic() + 60
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def put_stock(client, table, counts):
    writes = Transaction()
    for key, count in counts.items():
        writes.put(table, key, row={"available": count, "description": "x" * 200})
    client.execute(writes)


def test_every_value_and_key_survives_a_round_trip(run_scenario, client, table):
    tags = ["$base64", "$float", "$map", "$chosen", "$commit_time", "__proto__"]
    row = {
        "integers": [0, -1, 2**53 - 1, 2**53, 2**53 + 1, -(2**53) - 1, 2**63 - 1, -(2**63)],
        "floats": [0.1, -1.5, 5e-324, 1e300, 2.0**60, math.inf, -math.inf, math.nan],
        "text": ["", 'a"\\/\b\f\n\r\t\x00\x1f\x7f', "é\u2028漢🛒", "9007199254740993"],
        "bytes": [b"", b"text", bytes(range(256))],
        "others": [None, True, False, [], {}, [[{"a": [{"b": None}]}]]],
        "maps": [{tag: value} for tag in tags for value in ["1", {tag: b"1"}, {"a": 2**60}]],
        "__proto__": {"": 2**60},
        "failure": 1,
    }
    client.execute(Transaction().put(table, b"\xff\x00", b"\xfe", row=row))
    run_scenario("copy_values")
    # The representation tells 1 from 1.0 and True, and equals itself for NaN.
    assert repr(client.get(table, "copy", b"\xfe")) == repr(dict(sorted(row.items())))
    literals = {"float": 2.0, "max": 2**63 - 1, "min": -(2**63), "odd": 2**53 + 1}
    assert repr(client.get(table, "literals")) == repr(literals)


def test_checkout_commits_once_and_names_its_failure(run_scenario, cluster, client, table):
    rows = Transaction().put(table, "lamp", "north", row={"available": 1})
    client.execute(rows.put(table, "ada", row={"coupon": 5}).put(table, "cart", row={}))
    assert run_scenario("check_out") == [
        *["false north Ada", "committed", "true north Ada", "committed"],
        *["condition_failed", "condition_failed sold_out 0 2", "aborted"],
    ]
    lines = map(json.loads, cluster.run_command("scan-table", table).splitlines())
    rows = {(line["key"], line["sort_key"]): line for line in lines}
    hold = rows.pop(("lamp", "hold"))
    assert {key: line["row"] for key, line in rows.items()} == {
        ("lamp", "north"): {"available": 0},
        ("ada", ""): {"name": "Ada", "items": ["lamp"]},
    }
    assert hold["row"] == {"warehouse": "north", "time": pytest.approx(time.time() * 1e6, abs=3e8)}
    assert 300_000 < hold["ttl_ms"] <= 600_000
    assert [(item["sort_key"], item["add"]) for item in hold["on_expire"]] == [
        ("north", {"available": 1})
    ]


def test_scan_continues_at_its_cursor(run_scenario, client, table):
    for sort_key in ["cart", "order1", "order2", "order3", "profile"]:
        client.execute(Transaction().put(table, "ada", sort_key, row={}))
    assert run_scenario("scan_pages") == ["order3 order2", "order1"]


def test_table_scan_returns_each_selected_row_once(run_scenario, client, table):
    for start in range(0, 10_000, 1000):
        put_stock(client, table, {str(index): index % 7 for index in range(start, start + 1000)})
    expected = [f"{index} {index % 7}" for index in range(10_000) if index % 7]
    assert sorted(run_scenario("scan_table")) == sorted(expected)


def test_feed_delivers_changes_in_order_until_they_are_acknowledged(
    run_scenario, cluster, client, table
):
    cluster.run_command("feed", "create", table, "--table", table, "--max-bytes=16MiB")
    put_stock(client, table, {str(index): 2**62 + index for index in range(2000)})
    client.execute(Transaction().delete(table, "7"))
    changes = [line.split(" ", 2) for line in run_scenario("read_feed")]
    expected = [f"write {index} {2**62 + index}" for index in range(2000)] + ["delete 7 0"]
    assert sorted(change for _, _, change in changes) == sorted(expected)
    positions = {}
    for partition, position, _ in changes:
        assert position > positions.get(partition, "")
        positions[partition] = position
    assert run_scenario("read_feed") == []


def test_large_row_commits_and_an_oversized_one_is_refused(run_scenario, client, table):
    assert run_scenario("put_row", 500_000) == ["ok"]
    assert run_scenario("put_row", 5_000_000) == ["invalid_request"]
    assert client.get(table, "key") == {"blob": bytes(500_000)}


def test_token_decides_what_a_tls_client_may_do(run_scenario, secure_cluster):
    addresses, credentials = secure_cluster
    variables = {"STAMPEDE_CLUSTER": addresses, "STAMPEDE_CA_FILE": str(credentials / "ca.pem")}
    assert run_scenario("put_row", 1, **variables) == ["access_denied"]
    for name, expected in [("read-only", "access_denied"), ("read-write", "ok")]:
        variables["STAMPEDE_TOKEN_FILE"] = str(credentials / f"{name}.token")
        assert run_scenario("put_row", 1, **variables) == [expected]


def test_token_is_not_sent_without_tls(run_scenario, cluster):
    with cluster.lose_requests():
        assert run_scenario("put_row", 1, timeout_ms=REQUEST_TIMEOUT_MS) == ["retryable"]
        assert any(relay.lost_bytes for relay in cluster.relays)
        assert not cluster.has_lost_bytes(b"wrong-token")


def test_write_that_was_never_sent_is_retryable(run_scenario, cluster, client, table):
    with cluster.lose_responses():
        assert run_scenario("put_row", 1, timeout_ms=300) == ["retryable"]
    assert client.get(table, "key") is None


def test_ended_attempt_can_neither_read_nor_write(run_scenario, client, table):
    assert run_scenario("use_ended_attempt") == [*2 * ["invalid_request"], "2", "invalid_request"]
    assert client.get(table, "account") == DEBITED


def test_concurrent_reads_see_the_buffered_write(run_scenario, client, table):
    run_scenario("read_concurrently", 1000)
    assert [row.row for row in client.scan_table(table)] == 1000 * [DEBITED]


def test_cancelled_read_loses_no_write(start_scenario, cluster, client, table):
    driver = start_scenario("cancel_read")
    driver.expect_line("ready")
    with cluster.lose_responses():
        driver.send_line()
        driver.expect_line("cancelled")
    assert driver.read_remaining_lines() == ["ok"]
    assert (client.get(table, "account"), client.get(table, "order")) == (DEBITED, {})


@pytest.mark.parametrize("cause", ["transient", "timeout", "connection"])
def test_wrapped_transient_error_leaves_the_key_open(run_scenario, client, table, cause):
    assert run_scenario("fail_function", cause) == ["own_error", "ok", "ok"]
    assert client.get(table, "account") == DEBITED


def test_permanent_error_closes_the_key(run_scenario, client, table):
    assert run_scenario("fail_function")[:2] == ["own_error", "function_failed"]
    assert client.get(table, "account") is None


@pytest.mark.parametrize("invalid_part", ["table", "value"])
def test_attempt_with_an_invalid_write_commits_nothing(run_scenario, client, table, invalid_part):
    assert run_scenario("ignore_invalid_write", invalid_part) == ["invalid_request"]
    assert client.get(table, "account") is None


@pytest.mark.parametrize("language", ["node", "go"])
def test_error_of_a_cancelled_function_leaves_the_key_open(run_scenario, client, table):
    assert run_scenario("cancel_function") == ["own_error", "ok"]
    assert client.get(table, "account") == DEBITED


@pytest.mark.parametrize("language", ["python", "node"])
@pytest.mark.parametrize("kind", ["function", "expression", "map"])
def test_generator_function_is_rejected_and_leaves_the_key_open(run_scenario, client, table, kind):
    assert run_scenario("pass_generator", kind) == ["type_error", "ok"]
    assert client.get(table, "account") == DEBITED


def test_crash_of_a_function_on_stale_reads_repeats_it(run_scenario, client, table):
    client.execute(Transaction().put(table, "cart", row={"order": 1}).put(table, "1", row={}))
    assert run_scenario("read_stale_reference") == ["ok"]
    assert client.get(table, "account") == DEBITED


def test_functions_may_hold_a_lock_across_a_read(run_scenario, client, table):
    run_scenario("read_under_lock", 200)
    assert client.get(table, "account") == {"balance": -30 * 200}


def test_empty_list_removes_the_expiry_updates(run_scenario, cluster, client, table):
    on_expire = [stampede.ExpiryUpdate(table, "lamp", add={"available": 2})]
    client.execute(Transaction().put(table, "lamp", "hold", row={}, ttl=600, on_expire=on_expire))
    run_scenario("clear_expiry_updates")
    hold = json.loads(cluster.run_command("scan-table", table))
    assert hold["row"] == {"quantity": 0}
    assert not hold.get("on_expire")


def test_unknown_age_of_a_key_is_not_zero(run_scenario):
    assert run_scenario("query_without_age") == ["expired"]


# Rust has no conversion for such a value.
@pytest.mark.parametrize("language", [name for name in DRIVER_COMMANDS if name != "rust"])
def test_object_with_private_fields_is_rejected(run_scenario, client, table):
    assert run_scenario("put_object") == ["rejected"]
    assert client.get(table, "order") is None


@pytest.mark.parametrize("language", ["go"])
def test_parsed_json_numbers_are_stored_as_numbers(run_scenario, client, table):
    assert run_scenario("put_json_numbers") == ["ok", "invalid_request"]
    assert repr(client.get(table, "order")) == repr({"count": 2**53 + 1, "price": 2.0})


# The options of the other languages are no objects of the application.
@pytest.mark.parametrize("language", ["node"])
def test_inherited_options_apply_and_misplaced_ones_are_rejected(run_scenario, client, table):
    assert run_scenario("pass_option_objects") == ["condition_failed", "ok", "ok", "type_error"]
    assert client.get(table, "account") == DEBITED


@pytest.mark.parametrize("language", ["java"])
def test_every_call_ends_with_its_outcome_on_a_small_executor(run_scenario, client, table):
    assert run_scenario("use_small_executor", 200) == ["retryable", "ok", "invalid_request"]
    assert client.get(table, "account") == {"balance": -30 * 401}


@pytest.mark.parametrize("language", ["java"])
def test_commit_whose_results_exceed_the_heap_reports_its_id(run_scenario, client, table):
    for index in range(4):
        client.execute(Transaction().put(table, "lamp", str(index), row={"data": "x" * 900_000}))
    kind, transaction_id, later_kind = run_scenario("exhaust_heap", JAVA_TOOL_OPTIONS="-Xmx64m")
    assert (kind, later_kind) == ("outcome_unknown", "ok")
    assert client.get_status(transaction_id=transaction_id).status == "committed"


def test_function_that_outlasts_its_timeout_commits_nothing(run_scenario, client, table):
    assert run_scenario("outlast_timeout") == ["retryable"]
    assert client.get(table, "account") is None


@pytest.mark.parametrize(
    ("language", "cause"),
    [
        ("node", "signal"),
        *itertools.product(["python", "node", "java"], ["timeout", "until_settled"]),
    ],
)
def test_call_ends_while_its_function_waits(run_scenario, client, table, cause):
    assert run_scenario("wait_in_function", cause) == ["retryable", "ok"]
    assert client.get(table, "account") == DEBITED


@pytest.fixture
def lose_commit_response(start_scenario, cluster, client, table):
    @contextlib.contextmanager
    def lose_commit_response(mode, call_timeout_ms=3_600_000, command=""):
        """Yield a driver whose payment has committed, and which gets no response meanwhile."""
        driver = start_scenario("pay_until_settled", mode, REQUEST_TIMEOUT_MS)
        driver.expect_line("ready")
        with cluster.lose_responses():
            driver.send_line(call_timeout_ms)
            driver.expect_line("started")
            wait_until(lambda: client.get(table, "account"))
            driver.send_line(command)
            yield driver

    return lose_commit_response


@pytest.mark.parametrize("mode", ["one_shot", "interactive", "failing", "unprintable"])
def test_resends_after_a_lost_response_commit_once(lose_commit_response, client, table, mode):
    with lose_commit_response(mode) as driver:
        time.sleep(1.5 * REQUEST_TIMEOUT_MS / 1000)
    assert driver.read_remaining_lines() == ["ok"]
    assert client.get(table, "account") == DEBITED


@pytest.mark.parametrize("mode", ["one_shot", "failing"])
def test_call_that_times_out_in_doubt_reports_its_key(lose_commit_response, client, mode):
    with lose_commit_response(mode, call_timeout_ms=REQUEST_TIMEOUT_MS + 700) as driver:
        assert_commit_is_unknown(driver, client)


@pytest.mark.parametrize("mode", ["one_shot", "interactive"])
def test_call_of_a_closed_client_reports_its_key(lose_commit_response, client, mode):
    with lose_commit_response(mode, command="close") as driver:
        assert_commit_is_unknown(driver, client)


# In the other languages, a cancelled call returns nothing.
@pytest.mark.parametrize("language", ["node", "go"])
@pytest.mark.parametrize("mode", ["one_shot", "interactive"])
def test_cancelled_call_reports_its_key(lose_commit_response, client, mode):
    with lose_commit_response(mode, command="cancel") as driver:
        assert_commit_is_unknown(driver, client)


@pytest.mark.parametrize("language", ["node", "go"])
def test_call_that_a_busy_process_cancels_reports_its_key(lose_commit_response, client):
    with lose_commit_response("interactive", command="block_and_cancel") as driver:
        assert_commit_is_unknown(driver, client)


@pytest.mark.parametrize("mode", ["one_shot", "interactive"])
def test_cancelled_write_cannot_follow_a_later_write(
    start_scenario, cluster, client, table, language, mode
):
    driver = start_scenario("cancel_write", mode)
    driver.expect_line("ready")
    with cluster.lose_requests():
        driver.send_line()
        driver.expect_line("started")
        wait_until(lambda: cluster.has_lost_bytes(b"cancelled_order"))
        driver.send_line()
        driver.expect_line("cancelled")
    lines = driver.read_remaining_lines()
    assert client.get(table, "cart") == {"quantity": 2}
    assert client.get(table, "cancelled_order") is None
    # Only a signal or a context cancels a call without discarding its result.
    if language in ["node", "go"]:
        kind, query_kind, transaction_id = lines
        assert kind == query_kind == "outcome_unknown"
        assert client.get_status(transaction_id=transaction_id).status == "aborted"


@pytest.mark.parametrize("mode", ["one_shot", "interactive"])
def test_write_directly_after_a_cancellation_is_not_overwritten(run_scenario, client, table, mode):
    run_scenario("overwrite_drafts", mode)
    assert [client.get(table, str(index)) for index in range(200)] == 200 * [{"quantity": 2}]


@pytest.mark.parametrize("language", ["go"])
@pytest.mark.parametrize("context", ["cycle", "cycle_with_cancelled_child"])
def test_write_commits_if_the_parent_of_its_context_delegates_to_a_descendant(
    run_scenario, client, table, context
):
    run_scenario("write_with_context", context)
    assert client.get(table, "cart") == {}


@pytest.mark.parametrize("language", ["go"])
@pytest.mark.parametrize("context", ["reassigned", "reassigned_to_valueless"])
def test_write_commits_if_the_parent_of_its_context_delegates_to_a_cancelled_context(
    run_scenario, client, table, context
):
    run_scenario("write_with_context", context)
    assert client.get(table, "cart") == {}


@pytest.mark.parametrize("language", ["go"])
@pytest.mark.parametrize("context", ["valueless", "many_siblings"])
def test_write_is_not_sent_after_an_ancestor_of_its_wrapped_context_has_ended(
    run_scenario, client, table, context
):
    run_scenario("write_with_context", context)
    assert client.get(table, "cart") is None


@pytest.mark.parametrize("language", ["node", "go"])
def test_cancellable_writes_of_one_row_take_linear_memory(run_scenario, client, table):
    write_count = 10_000
    # On a busy host, the client refuses a part of the burst with `overloaded`.
    allocated_bytes, commit_count = map(int, run_scenario("update_hot_row", write_count))
    assert allocated_bytes < 10_000 * write_count
    assert client.get(table, "stock") == {"sold": commit_count, "is_updated": True}


@pytest.mark.parametrize("language", ["go"])
@pytest.mark.parametrize("mode", ["one_shot", "interactive"])
def test_write_waits_for_an_earlier_one_whose_context_hides_its_parent(
    start_scenario, cluster, client, table, mode
):
    driver = start_scenario("overtake_write", mode)
    driver.expect_line("ready")
    with cluster.lose_requests():
        driver.send_line()
        driver.expect_line("started")
        wait_until(lambda: cluster.has_lost_bytes(b"first"))
        driver.send_line()
        driver.expect_line("retryable")
        driver.expect_line("waited")
        assert not cluster.has_lost_bytes(b"second")
    driver.send_line()
    driver.read_remaining_lines()
    assert client.get(table, "cart") == {"quantity": 3}


@pytest.mark.parametrize("language", ["node"])
def test_signal_of_an_ended_call_is_collected(run_scenario):
    assert run_scenario("drop_signals") == ["0"]


@pytest.mark.parametrize("language", ["java"])
def test_cancelled_call_whose_function_waits_is_collected(run_scenario):
    assert run_scenario("drop_cancelled_call") == ["collected"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_command_prints_its_key(cluster, client, table, signal_number):
    command = [BINARY, "put", table, "account", "{}", "--json", "--timeout-ms=60000"]
    variables = {"STAMPEDE_CLUSTER": cluster.addresses}
    with (
        cluster.lose_responses(after_request=table.encode()),
        subprocess.Popen(command, env=variables, stdout=subprocess.PIPE) as process,
    ):
        wait_until(lambda: client.get(table, "account") is not None)
        process.send_signal(signal_number)
        output = process.communicate()[0]
    assert process.returncode == 5
    key = json.loads(output)["idempotency_key"]
    assert client.get_status(idempotency_key=key).status == "committed"


def assert_commit_is_unknown(driver, client):
    kind, key = driver.read_remaining_lines()
    assert (kind, client.get_status(idempotency_key=key).status) == ("outcome_unknown", "committed")


def test_no_checkout_fails_or_repeats_while_servers_restart(start_scenario, cluster, client, table):
    task_count, order_count = 16, 0
    put_stock(client, table, {f"sku-{index}": 10**6 for index in range(100)})
    driver = start_scenario("run_checkouts", task_count, timeout_ms=5000)
    driver.expect_line("ready")
    for index, signal_number in enumerate([signal.SIGKILL, signal.SIGTERM, signal.SIGKILL]):
        driver.send_line(50)
        wait_until(lambda shopper=f"shopper-{order_count + 1}": client.get(table, shopper))
        with cluster.lose_responses():
            cluster.restart_server(index, signal_number)
        driver.expect_line("ready")
        order_count += 50 * task_count
    rows = [row.row for row in client.scan_table(table)]
    assert rows.count(DEBITED) == sum("sku" in row for row in rows) == order_count
    assert sum(10**6 - row.get("available", 10**6) for row in rows) == order_count
