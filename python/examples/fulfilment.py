"""Ship the paid orders of `shop.py` from a change feed, and then move them to an archive.

export STAMPEDE_CLUSTER=5e1f09c3@127.0.0.1:7400
stampede feed create fulfilment --table orders
python shop.py
python fulfilment.py
stampede archive orders --if '{"field": "state", "eq": "shipped"}' --output-directory archive
"""

from stampede import Client, ConditionFailedError, Transaction

FEED = "fulfilment"


def ship_order(client: Client, shopper: bytes, order_id: bytes) -> None:
    """Mark a paid order as shipped. A feed may repeat a change, so the condition is needed."""
    shipment = Transaction().update(
        "orders",
        shopper,
        order_id,
        set={"state": "shipped"},
        conditions=[{"field": "state", "eq": "paid"}],
    )
    try:
        client.execute(shipment, until_settled=True)
    except ConditionFailedError:
        return
    print("Shipped", order_id.decode())


def ship_paid_orders(client: Client) -> None:
    """Process the feed until it is empty. A service would go on."""
    page = client.read_feed(FEED)
    while page.changes or page.lost_count:
        if page.lost_count:
            # The consumer has fallen behind the feed's retention. The table still has the orders.
            for order in client.scan_table("orders", conditions=[{"field": "state", "eq": "paid"}]):
                ship_order(client, order.key, order.sort_key)
        for change in page.changes:
            if change.row and change.row.get("state") == "paid":
                ship_order(client, change.key, change.sort_key)
        page = client.read_feed(FEED, page.cursor)


if __name__ == "__main__":
    with Client() as cluster_client:
        ship_paid_orders(cluster_client)
