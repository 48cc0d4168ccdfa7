"""`first_of`, `on_expire` and the other options of a hold, through each interface."""

import json
import subprocess
import time
import urllib.error
import urllib.request

import pytest
import stampede
from conftest import BINARY
from stampede import COMMIT_TIME, Chosen, ExpiryUpdate, Transaction

IN_STOCK = [{"field": "available", "gte": 1}]


def create_hold(table, order_id, ttl_ms=3_600_000):
    """Return the JSON request that holds the only unit of "north"."""
    stock = {"op": "update", "table": table, "key": "lamp"}
    choice = {"first_of": ["east", "north"], "if": [{"field": "taken", "lt": 1, "default": 0}]}
    hold = {"table": f"{table}.holds", "key": "lamp", "sort_key": order_id}
    row = {"from": {"$chosen": 0}, "at": {"$commit_time": True}, "map": {"$map": {"$chosen": 7}}}
    reversal = [{**stock, "sort_key": {"$chosen": 0}, "add": {"taken": -1}}]
    operations = [
        {**stock, **choice, "add": {"taken": 1}, "return_on_failure": True},
        {"op": "put", **hold, "row": row, "ttl_ms": ttl_ms, "on_expire": reversal},
        {"op": "get", **hold},
    ]
    return {"idempotency_key": table + order_id, "retain_results": True, "operations": operations}


def run_command(servers, *arguments, text=None):
    command = [BINARY, *arguments, "--cluster", servers[0]["address"]]
    return subprocess.run(command, input=text, capture_output=True, text=True, check=False)


def send_over_http(servers, request):
    url = f"http://{servers[0]['http_address']}/v1/transactions"
    body, headers = json.dumps(request).encode(), {"Content-Type": "application/json"}
    try:
        return json.load(urllib.request.urlopen(urllib.request.Request(url, body, headers)))
    except urllib.error.HTTPError as error:
        return json.load(error)


def send_by_command(servers, request):
    return json.loads(run_command(servers, "transact", "--json", text=json.dumps(request)).stdout)


@pytest.mark.parametrize("send_request", [send_over_http, send_by_command])
def test_json_hold_is_replayed_and_then_sold_out(private_servers, table, send_request):
    with stampede.Client(private_servers[0]["address"]) as client:
        client.execute(Transaction().put(table, "lamp", "east", row={"taken": 1}))
    first, replay = (send_request(private_servers, create_hold(table, "1")) for _ in range(2))
    choice, _, hold = first["results"]
    assert choice == {"sort_key": "north"}
    now_us = pytest.approx(time.time() * 1e6, abs=60e6)
    assert hold["row"] == {"from": "north", "at": now_us, "map": {"$map": {"$chosen": 7}}}
    assert replay == {**first, "replayed": True}
    for _ in range(2):
        error = send_request(private_servers, create_hold(table, "2"))["error"]
        assert (error["row"], error["rows"]) == ({"taken": 1}, [{"taken": 1}] * 2)


def test_exported_hold_returns_its_unit_after_an_import(private_servers, table):
    send_by_command(private_servers, create_hold(table, "1"))
    lines = map(json.loads, run_command(private_servers, "export").stdout.splitlines())
    stock, hold = sorted(lines, key=lambda line: line["table"])
    scanned = json.loads(run_command(private_servers, "scan-table", hold["table"]).stdout)
    assert scanned["on_expire"] == hold["on_expire"]
    # The hold is overdue at once, and many batches of its partition precede its stock row.
    fillers = [{**stock, "sort_key": "filler", "row": {"text": "x" * 70_000}}] * 200
    text = "\n".join(map(json.dumps, [{**hold, "ttl_ms": 1}, *fillers, stock]))
    assert run_command(private_servers, "import", "-", "--keep-keys", text=text).returncode == 0
    with stampede.Client(private_servers[0]["address"]) as client:
        while client.get(hold["table"], "lamp", "1"):
            time.sleep(0.01)
        assert client.get(table, "lamp", "east") == {"taken": 0}


def test_repeated_import_returns_a_hold_once(private_servers, table):
    stock = {"table": table, "key": "lamp", "sort_key": "east"}
    reversal = [{**stock, "op": "update", "add": {"available": 1}}]
    hold = {**stock, "sort_key": "hold", "row": {}, "ttl_ms": 3_600_000, "on_expire": reversal}
    filler = {**stock, "sort_key": "filler", "row": {"text": "x" * 70_000}}
    address = private_servers[0]["address"]
    run_command(private_servers, "import", "-", "--keep-keys", text=json.dumps(hold))
    text = "\n".join(map(json.dumps, [{**stock, "row": {"available": 0}}, hold, *[filler] * 50]))
    assert run_command(private_servers, "import", "-", "--keep-keys", text=text).returncode == 0
    with stampede.Client(address) as client:
        read = Transaction().get(table, "lamp", "east").get(table, "lamp", "hold")
        stock_result, hold_result = client.execute(read).results
        # Versions order the writes of a partition. The hold of the first import could otherwise
        # have expired after the second had written the stock.
        assert 0 < hold_result.version <= stock_result.version
        client.execute(Transaction().update(table, "lamp", "hold", ttl=0.001))
        while client.get(table, "lamp", "hold") is not None:
            time.sleep(0.01)
        assert client.get(table, "lamp", "east") == {"available": 1}


def test_chosen_counts_the_buffered_writes_of_an_interactive_transaction(client, table):
    client.execute(Transaction().put(table, "lamp", b"\xff", row={"available": 1}))

    def reserve(transaction):
        transaction.get(table, "cart")
        transaction.delete(table, "cart")
        transaction.update(
            table, "lamp", first_of=["east", b"\xff"], add={"available": -1}, conditions=IN_STOCK
        )
        transaction.update(table, "order", append={"sources": [{"warehouse": Chosen(1)}]})

    client.transact(reserve)
    assert client.get(table, "order") == {"sources": [{"warehouse": b"\xff"}]}
    with pytest.raises(stampede.ConditionFailedError) as failure:
        client.transact(reserve)
    assert failure.value.operation_index == 1
    with pytest.raises(stampede.InvalidRequestError, match="before the commit"):
        client.transact(
            lambda writes: writes.put(table, "a", row={"at": COMMIT_TIME}).get(table, "a")
        )


RESTOCK = ExpiryUpdate("stock", "lamp", "east", add={"available": 1})


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"first_of": [], "conditions": IN_STOCK}, "at least 1 sort key"),
        ({"first_of": ["east"]}, "at least 1 condition"),
        ({"first_of": ["east"] * 65, "conditions": IN_STOCK}, "limit of 64 sort keys"),
        ({"first_of": ["e" * 256], "conditions": IN_STOCK}, "limit of 255 bytes"),
        ({"on_expire": [RESTOCK]}, "requires ttl"),
        ({"on_expire": [RESTOCK] * 17, "ttl": 1}, "limit of 16 updates"),
        ({"on_expire": [RESTOCK], "ttl": 1, "sort_key": "east"}, "the row that expires"),
        ({"on_expire": [ExpiryUpdate("stock", "desk", add={"a": 1})], "ttl": 1}, "expected .lamp"),
        ({"on_expire": [ExpiryUpdate("$keys", "lamp", add={"a": 1})], "ttl": 1}, "is reserved"),
        ({"on_expire": [ExpiryUpdate("other", "lamp", add={})], "ttl": 1}, "at least 1 add"),
        ({"set": {"warehouse": Chosen(5)}}, "chosen 5 is not"),
        ({"set": {"times": [COMMIT_TIME] * 8193}}, "limit of 8192 placeholders"),
        ({"conditions": [{"field": "at", "lt": COMMIT_TIME}]}, "only a written value"),
    ],
)
def test_invalid_option_gets_a_clear_error(client, options, expected_message):
    with pytest.raises((stampede.InvalidRequestError, ValueError), match=expected_message):
        client.execute(Transaction().update("stock", "lamp", **options))
