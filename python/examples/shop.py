"""A small shop on Stampede: carts, holds over warehouses, limits, coupons, payments and refunds.

Run it against a cluster, such as one from `stampede local`:

    STAMPEDE_CLUSTER=5e1f09c3@127.0.0.1:7400 python shop.py

| Table        | Key     | Sort key  | Row                                                 |
|--------------|---------|-----------|-----------------------------------------------------|
| products     | sku     |           | the price                                           |
| stock        | sku     | warehouse | the available units                                 |
| purchases    | sku     | shopper   | the units that the shopper holds or has bought      |
| holds        | sku     | order id  | empty; its expiry reverts `stock` and `purchases`   |
| coupons      | code    |           | the remaining uses                                  |
| coupon_holds | code    | order id  | empty; its expiry returns the use                   |
| carts        | shopper |           | one field per sku, with its quantity; it expires    |
| orders       | shopper | order id  | items, warehouses, total, state; expires until paid |
| receipts     | shopper | order id  | the payment id; it outlasts the order's archiving   |
"""

import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from stampede import (
    COMMIT_TIME,
    Chosen,
    Client,
    ConditionFailedError,
    ExpiryUpdate,
    IdempotencyKey,
    Row,
    Transaction,
)

MAX_UNITS_PER_SHOPPER = 4
"""The limit for each sku, over all orders."""
COUPON_DISCOUNT_PERCENT = 10
RECEIPT_SECONDS = 30 * 86_400
"""No webhook of an order is repeated after this time."""
CART_SECONDS = 7 * 86_400
"""A cart expires this long after its last addition."""


def validate_quantity(quantity: object) -> None:
    """Raise unless `quantity` is positive. A negative one passes every guard, and creates stock."""
    if not isinstance(quantity, int) or quantity < 1:
        raise ValueError(f"quantity must be an integer >= 1, not {quantity!r}")


@dataclass(frozen=True)
class Line:
    """One item of a checkout page, with the price that the shopper saw."""

    sku: str
    quantity: int
    price: int


class Shop:
    """The transactions of a shop. Any number of processes can run them at once."""

    def __init__(self, client: Client, hold_seconds: float = 600) -> None:
        self.client = client
        self.hold_seconds = hold_seconds

    def add_product(self, sku: str, price: int, stock: Mapping[str, int]) -> None:
        """Create a product, with the units in each warehouse of `stock`."""
        creation = Transaction().insert("products", sku, row={"price": price})
        for warehouse, available in stock.items():
            creation.insert("stock", sku, warehouse, row={"available": available})
        self.client.execute(creation, until_settled=True)

    def add_coupon(self, code: str, use_count: int) -> None:
        """Create a coupon that `use_count` orders can use."""
        creation = Transaction().insert("coupons", code, row={"remaining": use_count})
        self.client.execute(creation, until_settled=True)

    def get_stock(self, sku: str) -> dict[str, int]:
        """Return the available units of `sku` in each warehouse."""
        page = self.client.scan("stock", sku, consistency="snapshot")
        return {stock.sort_key.decode(): stock.row["available"] for stock in page.rows}

    def add_to_cart(
        self, shopper: str, sku: str, quantity: int, request_id: str | None = None
    ) -> None:
        """Add units to a cart, without holding them. A repeat of `request_id` adds none."""
        validate_quantity(quantity)
        addition = Transaction().update("carts", shopper, add={sku: quantity}, ttl=CART_SECONDS)
        key = IdempotencyKey(request_id or self.client.generate_key(shopper), scope=shopper)
        self.client.execute(addition, idempotency_key=key, until_settled=True)

    def start_checkout(self, shopper: str) -> tuple[str, list[Line]]:
        """Return what a checkout page submits: a new order id, and the cart's existing products."""
        cart = self.client.get("carts", shopper) or {}
        lines = [
            Line(sku, quantity, product["price"])
            for sku, quantity in cart.items()
            if (product := self.client.get("products", sku))
        ]
        return self.client.generate_key(shopper), lines

    def reserve_order(
        self,
        shopper: str,
        order_id: str,
        lines: Sequence[Line],
        warehouses: Sequence[str],
        coupon: str | None = None,
    ) -> Row:
        """Hold each line in the first of `warehouses` that has it, and return the order.

        This is one request. A repeat with the same arguments gets the same order or the same error.

        Raises:
            ConditionFailedError: Its `label` is "price_changed", "limit_reached", "sold_out" or
                "coupon_unavailable". After "sold_out", `rows` has the stock of each warehouse. The
                shopper's next checkout needs a new `order_id`.
        """
        if not lines or len({line.sku for line in lines}) < len(lines):
            raise ValueError("lines must not be empty or repeat a sku")
        checkout, sources = Transaction(), {}
        for line in lines:
            sources[line.sku] = self._hold_line(checkout, shopper, order_id, line, warehouses)
        total = sum(line.price * line.quantity for line in lines)
        if coupon is not None:
            self._hold_coupon(checkout, order_id, coupon)
            total -= total * COUPON_DISCOUNT_PERCENT // 100
        order = {
            "items": {line.sku: line.quantity for line in lines},
            "warehouses": sources,
            "coupon": coupon,
            "total": total,
            "state": "reserved",
            "reserved_at": COMMIT_TIME,
        }
        checkout.put("orders", shopper, order_id, row=order, ttl=self.hold_seconds)
        checkout.delete("carts", shopper)
        checkout.get("orders", shopper, order_id)
        commit = self.client.execute(
            checkout, idempotency_key=order_id, until_settled=True, retain_results=True
        )
        return commit.get_row(-1) or {}

    def _hold_line(
        self,
        checkout: Transaction,
        shopper: str,
        order_id: str,
        line: Line,
        warehouses: Sequence[str],
    ) -> Chosen:
        """Append the operations of `line` to `checkout`. Return its warehouse."""
        sku, quantity = line.sku, line.quantity
        validate_quantity(quantity)
        checkout.check(
            "products",
            sku,
            conditions=[{"field": "price", "eq": line.price}],
            label="price_changed",
        )
        checkout.update(
            "purchases",
            sku,
            shopper,
            add={"bought": quantity},
            conditions=[{"field": "bought", "lte": MAX_UNITS_PER_SHOPPER - quantity, "default": 0}],
            label="limit_reached",
        )
        warehouse = Chosen(len(checkout))
        checkout.update(
            "stock",
            sku,
            first_of=warehouses,
            add={"available": -quantity},
            conditions=[{"field": "available", "gte": quantity}],
            label="sold_out",
            return_on_failure=True,
        )
        reversal = [
            ExpiryUpdate("stock", sku, warehouse, add={"available": quantity}),
            ExpiryUpdate("purchases", sku, shopper, add={"bought": -quantity}),
        ]
        checkout.put("holds", sku, order_id, row={}, ttl=self.hold_seconds, on_expire=reversal)
        return warehouse

    def _hold_coupon(self, checkout: Transaction, order_id: str, code: str) -> None:
        checkout.update(
            "coupons",
            code,
            add={"remaining": -1},
            conditions=[{"field": "remaining", "gte": 1}],
            label="coupon_unavailable",
        )
        reversal = [ExpiryUpdate("coupons", code, add={"remaining": 1})]
        checkout.put(
            "coupon_holds", code, order_id, row={}, ttl=self.hold_seconds, on_expire=reversal
        )

    def pay_order(self, shopper: str, order_id: str, payment_id: str) -> bool:
        """Handle a payment webhook, which may arrive several times, and at once.

        Return False if the payment must be returned: the order has expired or has another payment.
        """
        order = self.client.get("orders", shopper, order_id)
        if order is None:
            receipt = self.client.get("receipts", shopper, order_id)
            return receipt == {"payment_id": payment_id}
        payment = Transaction().insert(
            "receipts",
            shopper,
            order_id,
            row={"payment_id": payment_id},
            ttl=RECEIPT_SECONDS,
            label="already_paid",
            return_on_failure=True,
        )
        # Deleting a hold cancels its `on_expire`, and a `put` without `ttl` is permanent.
        for sku in order["items"]:
            payment.delete("holds", sku, order_id, conditions=[{"exists": True}])
        if order["coupon"] is not None:
            payment.delete("coupon_holds", order["coupon"], order_id, conditions=[{"exists": True}])
        paid_order = {**order, "state": "paid", "paid_at": COMMIT_TIME}
        # A hold can outlive its order, for which a repeat of this webhook has returned False.
        payment.put("orders", shopper, order_id, row=paid_order, conditions=[{"exists": True}])
        try:
            self.client.execute(payment, until_settled=True)
        except ConditionFailedError as error:
            return error.row == {"payment_id": payment_id}
        return True

    def refund_order(self, shopper: str, order_id: str) -> bool:
        """Restock a paid order that is not shipped. Return True for exactly one such call."""
        order = self.client.get("orders", shopper, order_id)
        if order is None:
            return False
        refund = Transaction().update(
            "orders",
            shopper,
            order_id,
            set={"state": "refunded", "refunded_at": COMMIT_TIME},
            conditions=[{"field": "state", "eq": "paid"}],
        )
        for sku, quantity in order["items"].items():
            refund.update("stock", sku, order["warehouses"][sku], add={"available": quantity})
            refund.update("purchases", sku, shopper, add={"bought": -quantity})
        try:
            self.client.execute(refund, until_settled=True)
        except ConditionFailedError:
            return False
        return True


def main() -> None:
    """Sell three lamps from two warehouses to three shoppers."""
    run_id = uuid.uuid4().hex[:8]
    sku, coupon, ada, bob, eve = (
        f"{name}-{run_id}" for name in ("lamp", "launch", "ada", "bob", "eve")
    )
    warehouses = ["east", "north"]
    with Client() as client:
        shop = Shop(client)
        shop.add_product(sku, price=40, stock={"east": 1, "north": 2})
        shop.add_coupon(coupon, use_count=1)
        print("In stock:", shop.get_stock(sku))

        shop.add_to_cart(ada, sku, 1)
        order_id, lines = shop.start_checkout(ada)
        order = shop.reserve_order(ada, order_id, lines, warehouses, coupon)
        print("Ada holds one in", order["warehouses"][sku], "for", order["total"])
        repeated_order = shop.reserve_order(ada, order_id, lines, warehouses, coupon)
        print("Her second submission gets the same order:", repeated_order == order)
        answers = [shop.pay_order(ada, order_id, "payment-1") for _ in range(2)]
        print("Her payment webhook arrives twice:", answers)

        shop.add_to_cart(eve, sku, 3)
        try:
            shop.reserve_order(eve, *shop.start_checkout(eve), warehouses)
        except ConditionFailedError as error:
            print("Eve asks for three:", error.label, error.rows)

        shop.add_to_cart(bob, sku, 2)
        late_order_id, lines = shop.start_checkout(bob)
        order = Shop(client, hold_seconds=0.2).reserve_order(bob, late_order_id, lines, warehouses)
        print("Bob holds two in", order["warehouses"][sku])
        time.sleep(1.5)
        print("Bob pays too late:", shop.pay_order(bob, late_order_id, "payment-2"))
        print("In stock:", shop.get_stock(sku))

        print("Ada gets a refund:", shop.refund_order(ada, order_id))
        for name, shopper in (("Bob", bob), ("Ada", ada)):
            shop.add_to_cart(shopper, sku, 1)
            order_id, lines = shop.start_checkout(shopper)
            shop.reserve_order(shopper, order_id, lines, warehouses)
            print(name, "buys one:", shop.pay_order(shopper, order_id, f"payment-of-{name}"))
        print("In stock:", shop.get_stock(sku))


if __name__ == "__main__":
    main()
