"""A small shop on Stampede: browse, cart, reserve, pay, expire, and a lost answer.

Run it against a cluster, such as one from `stampede local`:

    STAMPEDE_CLUSTER=5e1f09c3@127.0.0.1:7400 python shop.py

| Table    | Key     | Sort key | Row                                                    |
|----------|---------|----------|--------------------------------------------------------|
| stock    | sku     |          | price, and the units that are available, held and sold |
| carts    | shopper |          | one field per sku, with its quantity; it expires       |
| orders   | shopper | order id | items, total, state                                    |
| receipts | shopper | order id | the payment id; it outlasts the order's archiving      |
| leases   | shopper | order id | empty; it expires when the time to pay is over         |
| holds    | sku     | order id | the shopper, so that a sku's holds can be listed       |

Expiry only deletes a row. So the lease is the row that expires, and the hold stays until a
transaction pays the order or, if the lease is gone and the order is still reserved, returns its
units.
"""

import contextlib
import itertools
import multiprocessing
import os
import time
import uuid
from collections.abc import Iterator

import stampede
from stampede import (
    Client,
    ConditionFailedError,
    IdempotencyKey,
    InteractiveTransaction,
    Row,
    Transaction,
)

RECEIPT_SECONDS = 30 * 86_400
"""No request of an order is repeated after this time."""
CART_SECONDS = 7 * 86_400
"""A cart expires this long after its last addition."""


def validate_quantity(quantity: object) -> None:
    """Raise unless `quantity` is positive. A negative one passes every guard, and creates stock."""
    if not isinstance(quantity, int) or quantity < 1:
        raise ValueError(f"quantity must be an integer >= 1, not {quantity!r}")


class SoldOutError(Exception):
    """The cart holds more units than are available."""


class Shop:
    """The transactions of a shop. Any number of processes can run them at once."""

    def __init__(self, client: Client, hold_seconds: float = 600) -> None:
        self.client = client
        self.hold_seconds = hold_seconds

    def add_product(self, sku: str, price: int, quantity: int) -> None:
        """Create a stock row."""
        row = {"price": price, "available": quantity, "held": 0, "sold": 0}
        self.client.execute(Transaction().insert("stock", sku, row=row))

    def browse_product(self, sku: str) -> Row:
        """Return the price and the stock of `sku`."""
        return self.client.get("stock", sku) or {}

    def add_to_cart(
        self, shopper: str, sku: str, quantity: int, request_id: str | None = None
    ) -> None:
        """Add units to a cart, without holding them. A repeat of `request_id` adds none."""
        validate_quantity(quantity)
        addition = Transaction().update("carts", shopper, add={sku: quantity}, ttl=CART_SECONDS)
        key = IdempotencyKey(request_id or self.client.generate_key(shopper), scope=shopper)
        self.client.execute(addition, idempotency_key=key, until_settled=True)

    def reserve_cart(self, shopper: str, order_id: str) -> None:
        """Turn the cart into an order whose units are held until it is paid or expires.

        After `RetryableError` or `OutcomeUnknownError`, repeat the call, in any process.
        `SoldOutError` and `ValueError` are final for `order_id`: no earlier call can commit after
        them, and the shopper's next checkout needs a new id.
        """

        def reserve(transaction: InteractiveTransaction) -> None:
            # The receipt makes a repeat harmless after its idempotency key has expired.
            if transaction.get("receipts", shopper, order_id) is not None:
                return
            items = transaction.get("carts", shopper)
            if not items:
                raise ValueError(f"the cart of {shopper} is empty")
            total = 0
            for sku, quantity in items.items():
                validate_quantity(quantity)
                # The stock row is hot, so it is not read in the transaction, where every other
                # sale would invalidate it. Conditions check the two fields that matter.
                price = self.browse_product(sku)["price"]
                total += price * quantity
                transaction.check(
                    "stock",
                    sku,
                    conditions=[{"field": "price", "eq": price}],
                    label="price_changed",
                )
                transaction.update(
                    "stock",
                    sku,
                    add={"available": -quantity, "held": quantity},
                    conditions=[{"field": "available", "gte": quantity}],
                    label="sold_out",
                )
                transaction.insert("holds", sku, order_id, row={"shopper": shopper})
            order = {"items": items, "total": total, "state": "reserved"}
            transaction.insert("orders", shopper, order_id, row=order)
            transaction.insert("receipts", shopper, order_id, row={}, ttl=RECEIPT_SECONDS)
            transaction.insert("leases", shopper, order_id, row={}, ttl=self.hold_seconds)
            transaction.delete("carts", shopper)

        # A key repeats its failure, so a changed price needs the next one. Every request of the
        # order tries the same keys in the same order, and therefore gets the same answer.
        for key_index in itertools.count():
            key = IdempotencyKey(f"reserve-{order_id}-{key_index}", scope=shopper)
            try:
                return self.client.transact(reserve, idempotency_key=key)
            except ConditionFailedError as error:
                if error.label == "sold_out":
                    raise SoldOutError(error.message) from error
                if error.label != "price_changed":
                    raise
            except stampede.FunctionFailedError as error:
                raise ValueError(f"the cart of order {order_id} was empty or invalid") from error

    def pay_order(self, shopper: str, order_id: str, payment_id: str) -> bool:
        """Sell the held units. Return False if the order has expired or has another payment."""
        if payment := self._close_order(shopper, order_id, state="paid", destination="sold"):
            payment.delete("leases", shopper, order_id, conditions=[{"exists": True}])
            row = {"payment_id": payment_id}
            payment.put("receipts", shopper, order_id, row=row, ttl=RECEIPT_SECONDS)
            key = IdempotencyKey(payment_id, scope=shopper)
            with contextlib.suppress(ConditionFailedError):
                self.client.execute(payment, idempotency_key=key, until_settled=True)
                return True
        # This may be a repeat after the order was archived, or after its idempotency key expired.
        receipt = self.client.get("receipts", shopper, order_id)
        if receipt is None:
            raise KeyError(f"{shopper} has no order {order_id}")
        return receipt.get("payment_id") == payment_id

    def expire_holds(self, sku: str) -> int:
        """Return the units of each order of `sku` whose lease has expired. Return their count."""
        expired_count = 0
        for hold in self._iterate_holds(sku):
            shopper, order_id = hold.row["shopper"], hold.sort_key.decode()
            expiry = self._close_order(shopper, order_id, state="expired", destination="available")
            if expiry is None:
                continue
            expiry.check("leases", shopper, order_id, conditions=[{"exists": False}])
            try:
                self.client.execute(expiry)
            except ConditionFailedError:
                continue  # The lease is still running, or another process closed the order.
            expired_count += 1
        return expired_count

    def list_orders(self, shopper: str) -> dict[str, str]:
        """Return the state of each of the shopper's orders."""
        page = self.client.scan("orders", shopper)
        return {order.sort_key.decode(): order.row["state"] for order in page.rows}

    def _close_order(
        self, shopper: str, order_id: str, state: str, destination: str
    ) -> Transaction | None:
        """Return a transaction that moves an order's held units to the field `destination`.

        Return None if the order is absent, as it is once it has been archived.
        """
        order = self.client.get("orders", shopper, order_id)
        if order is None:
            return None
        is_reserved: stampede.Condition = {"field": "state", "eq": "reserved"}
        transaction = Transaction()
        transaction.update(
            "orders", shopper, order_id, set={"state": state}, conditions=[is_reserved]
        )
        for sku, quantity in order["items"].items():
            transaction.update("stock", sku, add={"held": -quantity, destination: quantity})
            transaction.delete("holds", sku, order_id)
        return transaction

    def _iterate_holds(self, sku: str) -> Iterator[stampede.ScannedRow]:
        page = self.client.scan("holds", sku, limit=100)
        yield from page.rows
        while page.cursor is not None:
            page = self.client.scan("holds", sku, limit=100, cursor=page.cursor)
            yield from page.rows


def pay_and_crash(shopper: str, order_id: str, payment_id: str) -> None:
    """Act as a web server that dies before it has told the shopper about the payment."""
    Shop(Client()).pay_order(shopper, order_id, payment_id)
    os._exit(1)


def main() -> None:
    """Sell three lamps to three shoppers."""
    run_id = uuid.uuid4().hex[:8]
    sku, ada, bob, eve = (f"{name}-{run_id}" for name in ("lamp", "ada", "bob", "eve"))
    with Client() as client:
        shop = Shop(client)
        shop.add_product(sku, price=40, quantity=3)
        print("In stock:", shop.browse_product(sku))

        shop.add_to_cart(ada, sku, 1)
        shop.reserve_cart(ada, f"{ada}-1")
        print("Ada pays:", shop.pay_order(ada, f"{ada}-1", client.generate_key(ada)))

        shop.add_to_cart(bob, sku, 2)
        Shop(client, hold_seconds=0.5).reserve_cart(bob, f"{bob}-1")
        print("Bob holds two:", shop.browse_product(sku))

        shop.add_to_cart(eve, sku, 1)
        try:
            shop.reserve_cart(eve, f"{eve}-1")
        except SoldOutError:
            print("Eve is told: sold out")

        while not shop.expire_holds(sku):
            time.sleep(0.1)
        print("Bob's hold has expired:", shop.browse_product(sku))
        print("Bob pays too late:", shop.pay_order(bob, f"{bob}-1", client.generate_key(bob)))

        order_id, payment_id = f"{eve}-2", client.generate_key(eve)
        shop.reserve_cart(eve, order_id)
        server = multiprocessing.get_context("spawn").Process(
            target=pay_and_crash, args=(eve, order_id, payment_id)
        )
        server.start()
        server.join()
        print("Eve's lost answer:", client.get_status(idempotency_key=payment_id).status)
        print("Eve resends her payment:", shop.pay_order(eve, order_id, payment_id))
        print("Eve's orders:", list(shop.list_orders(eve).values()))
        print("In stock:", shop.browse_product(sku))


if __name__ == "__main__":
    main()
