"""The example shop, run as a user runs it."""

import os
import runpy
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest
import stampede

EXAMPLE = Path(__file__).parents[1] / "examples" / "shop.py"
Shop, Line = (runpy.run_path(str(EXAMPLE))[name] for name in ("Shop", "Line"))
WAREHOUSES = ["east", "north"]

EXPECTED_OUTPUT = """\
In stock: {'east': 1, 'north': 2}
Ada holds one in east for 36
Her second submission gets the same order: True
Her payment webhook arrives twice: [True, True]
Eve asks for three: sold_out [{'available': 0}, {'available': 2}]
Bob holds two in north
Bob pays too late: False
In stock: {'east': 0, 'north': 2}
Ada gets a refund: True
Bob buys one: True
Ada buys one: True
In stock: {'east': 0, 'north': 1}
"""


def test_shop_runs_outside_the_checkout(cluster, tmp_path):
    output = subprocess.check_output(
        [sys.executable, shutil.copy(EXAMPLE, tmp_path)],
        cwd=tmp_path,
        env={**os.environ, "STAMPEDE_CLUSTER": ",".join(cluster)},
        text=True,
        timeout=60,
    )
    assert output == EXPECTED_OUTPUT


@pytest.fixture
def shop(client, table):
    """A shop with one product and one coupon, both named `table`."""
    shop = Shop(client)
    shop.add_product(table, price=30, stock={"east": 2, "north": 8})
    shop.add_coupon(table, use_count=1)
    return shop


def try_reserve(shop, shopper, line, coupon=None, order_id=None):
    """Return the order, or the label of its rejection."""
    order_id = order_id or shop.client.generate_key(shopper)
    try:
        return shop.reserve_order(shopper, order_id, [line], WAREHOUSES, coupon)
    except stampede.ConditionFailedError as error:
        return error.label


def test_double_submissions_get_one_answer_through_a_sell_out(shop, client, table):
    orders = [(f"{table}-{number}", client.generate_key()) for number in range(16)]

    def submit_order(index):
        shopper, order_id = orders[index // 2]
        return try_reserve(shop, shopper, Line(table, 1, 30), order_id=order_id)

    with ThreadPoolExecutor(16) as executor:
        answers = list(executor.map(submit_order, range(32)))
    assert answers[::2] == answers[1::2]
    assert answers.count("sold_out") == 12
    assert shop.get_stock(table) == {"east": 0, "north": 0}


def test_rejection_names_its_first_cause(shop, table):
    assert try_reserve(shop, table, Line(table, 20, 40)) == "price_changed"
    assert try_reserve(shop, table, Line(table, 3, 30), coupon=table)["total"] == 81
    assert try_reserve(shop, table, Line(table, 2, 30), coupon=table) == "limit_reached"
    assert try_reserve(shop, table, Line(table, 1, 30), coupon=table) == "coupon_unavailable"
    assert shop.get_stock(table) == {"east": 2, "north": 5}


def test_expiry_returns_the_stock_the_limit_and_the_coupon(shop, client, table):
    line, order_id = Line(table, 4, 30), client.generate_key()
    Shop(client, hold_seconds=0.01).reserve_order(table, order_id, [line], WAREHOUSES, table)
    while any(client.scan(name, table).rows for name in ("holds", "coupon_holds")):
        time.sleep(0.01)
    assert not shop.pay_order(table, order_id, "payment")
    assert shop.get_stock(table) == {"east": 2, "north": 8}
    assert try_reserve(shop, table, line, coupon=table)["warehouses"] == {table: "north"}


def test_payment_in_flight_fails_once_a_repeat_has_returned_it(shop, client, table):
    shop.reserve_order(table, table, [Line(table, 1, 30)], WAREHOUSES)

    def execute_after_expiry(payment, **options):
        client.execute(stampede.Transaction().delete("orders", table, table))
        assert not shop.pay_order(table, table, "payment")
        return client.execute(payment, **options)

    delayed_shop = Shop(SimpleNamespace(get=client.get, execute=execute_after_expiry))
    assert not delayed_shop.pay_order(table, table, "payment")
    assert client.get("orders", table, table) is None


def test_invalid_lines_change_no_stock(shop, table):
    with pytest.raises(ValueError, match="quantity"):
        shop.add_to_cart(table, table, -5)
    for lines in ([Line(table, -5, 30)], [], [Line(table, 1, 30)] * 2):
        with pytest.raises(ValueError, match=r"quantity|lines"):
            shop.reserve_order(table, table, lines, WAREHOUSES)
    assert shop.get_stock(table) == {"east": 2, "north": 8}


def test_concurrent_webhooks_and_refunds_apply_once(shop, table):
    shop.reserve_order(table, table, [Line(table, 3, 30)], WAREHOUSES)
    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(lambda _: shop.pay_order(table, table, "payment"), range(4)))
        assert not shop.pay_order(table, table, "other-payment")
        assert sum(executor.map(lambda _: shop.refund_order(table, table), range(4))) == 1
    assert shop.get_stock(table) == {"east": 2, "north": 8}


def test_repeats_after_archiving_have_no_effect_and_the_same_answer(shop, client, table):
    for _ in range(2):
        shop.reserve_order(table, table, [Line(table, 1, 30)], WAREHOUSES)
        assert shop.pay_order(table, table, "payment")
        client.execute(stampede.Transaction().delete("orders", table, table))
        assert shop.pay_order(table, table, "payment")
        assert not shop.pay_order(table, table, "other-payment")
    assert shop.get_stock(table) == {"east": 1, "north": 8}


def test_first_request_cannot_commit_after_its_resend_was_sold_out(shop, client, table):
    for available in (0, 5):
        row = {"available": available}
        client.execute(stampede.Transaction().put("stock", table, "north", row=row))
        assert try_reserve(shop, table, Line(table, 3, 30), order_id=table) == "sold_out"


def test_cart_expires_and_keys_have_the_shopper_as_scope(shop, client, table):
    for _ in range(2):
        shop.add_to_cart(table, table, 1, request_id="addition")
    [cart] = [row for row in client.scan_table("carts") if row.key == table.encode()]
    assert cart.row == {table: 1}
    assert cart.ttl is not None
    key = stampede.IdempotencyKey("addition", scope=table)
    assert client.get_status(idempotency_key=key).status == "committed"
