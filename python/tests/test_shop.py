"""The example shop, run as a user runs it."""

import os
import runpy
import shutil
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest
import stampede

EXAMPLE = Path(__file__).parents[1] / "examples" / "shop.py"

EXPECTED_OUTPUT = """\
In stock: {'available': 3, 'held': 0, 'price': 40, 'sold': 0}
Ada pays: True
Bob holds two: {'available': 0, 'held': 2, 'price': 40, 'sold': 1}
Eve is told: sold out
Bob's hold has expired: {'available': 2, 'held': 0, 'price': 40, 'sold': 1}
Bob pays too late: False
Eve's lost answer: committed
Eve resends her payment: True
Eve's orders: ['paid']
In stock: {'available': 1, 'held': 0, 'price': 40, 'sold': 2}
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


def test_overload_and_a_changed_price_are_not_reported_as_sold_out(client, table):
    shop = runpy.run_path(str(EXAMPLE))["Shop"](client)
    shop.add_product(table, price=30, quantity=1000)
    shop.add_to_cart(table, table, 1)
    answers = [stampede.RetryableError("overloaded", "injected"), {"price": 40}, {"price": 30}]
    shop.browse_product = mock.Mock(side_effect=answers)
    with pytest.raises(stampede.RetryableError):
        shop.reserve_cart(table, "1")
    shop.reserve_cart(table, "1")
    shop.reserve_cart(table, "1")
    assert client.get("orders", table, "1")["total"] == 30
    assert client.get("stock", table)["available"] == 999


def test_negative_quantity_creates_no_stock(client, table):
    shop = runpy.run_path(str(EXAMPLE))["Shop"](client)
    shop.add_product(table, price=30, quantity=1)
    with pytest.raises(ValueError, match="quantity"):
        shop.add_to_cart(table, table, -5)
    client.execute(stampede.Transaction().put("carts", table, row={table: -5}))
    with pytest.raises(ValueError, match="quantity"):
        shop.reserve_cart(table, "1")
    assert client.get("stock", table)["available"] == 1


def test_repeats_after_archiving_have_no_effect_and_the_same_answer(client, table):
    shop = runpy.run_path(str(EXAMPLE))["Shop"](client)
    shop.add_product(table, price=30, quantity=10)
    for _ in range(2):
        shop.add_to_cart(table, table, 1)
        shop.reserve_cart(table, "1")
        assert shop.pay_order(table, "1", f"{table}-payment")
        client.execute(stampede.Transaction().delete("orders", table, "1"))
        assert shop.pay_order(table, "1", f"{table}-payment")
        assert not shop.pay_order(table, "1", f"{table}-other-payment")
    assert client.get("stock", table) == {"price": 30, "available": 9, "held": 0, "sold": 1}


@pytest.mark.parametrize("has_price_changed", [False, True])
def test_first_request_cannot_commit_after_its_resend_was_sold_out(
    client, table, has_price_changed
):
    example = runpy.run_path(str(EXAMPLE))
    first_shop, second_shop = example["Shop"](client), example["Shop"](client)
    first_shop.add_product(table, price=30, quantity=0)
    first_shop.add_to_cart(table, table, 1)
    if has_price_changed:
        second_shop.browse_product = mock.Mock(side_effect=[{"price": 40}, {"price": 30}])

    def resend_and_restock(sku):
        del first_shop.browse_product
        with pytest.raises(example["SoldOutError"]):
            second_shop.reserve_cart(table, "1")
        client.execute(stampede.Transaction().update("stock", sku, add={"available": 1}))
        return {"price": 30}

    first_shop.browse_product = resend_and_restock
    with pytest.raises(example["SoldOutError"]):
        first_shop.reserve_cart(table, "1")
    first_shop.reserve_cart(table, "2")
    assert first_shop.list_orders(table) == {"2": "reserved"}


def test_order_that_found_an_empty_cart_reserves_no_later_cart(client, table):
    shop = runpy.run_path(str(EXAMPLE))["Shop"](client)
    for _ in range(2):
        with pytest.raises(ValueError, match="empty"):
            shop.reserve_cart(table, "1")
        if not shop.browse_product(table):
            shop.add_product(table, price=30, quantity=5)
        shop.add_to_cart(table, table, 1)
    assert shop.list_orders(table) == {}


def test_cart_expires_and_keys_have_the_shopper_as_scope(client, table):
    shop = runpy.run_path(str(EXAMPLE))["Shop"](client)
    shop.add_product(table, price=30, quantity=5)
    for _ in range(2):
        shop.add_to_cart(table, table, 1, request_id="addition")
    [cart] = [row for row in client.scan_table("carts") if row.key == table.encode()]
    assert cart.row == {table: 1}
    assert cart.ttl is not None
    shop.reserve_cart(table, "1")
    assert shop.pay_order(table, "1", "payment")
    for name in ("addition", "payment"):
        key = stampede.IdempotencyKey(name, scope=table)
        assert client.get_status(idempotency_key=key).status == "committed"
