"""Stream the orders of `shop.py` into PostgreSQL, each change exactly once.

pip install 'psycopg[binary]'
export STAMPEDE_CLUSTER=5e1f09c3@127.0.0.1:7400
stampede feed create postgres --table orders
python shop.py
python orders_to_postgres.py postgresql://localhost/shop

A feed delivers a page again until the next read acknowledges it. So each page is one PostgreSQL
transaction, which also stores the last position of each partition, and skips the repeats.

If the feed has dropped changes, the consumer records that in `feed_losses`, and continues. It
reports the loss until you have corrected your data from a scan of the orders, and deleted the rows
of `feed_losses` that preceded the scan.
"""

import argparse
import json
import math
import sys
from decimal import Decimal

import psycopg
from stampede import Change, Client, FeedPage

SCHEMA = """
CREATE TABLE IF NOT EXISTS order_events (
    event_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    shopper bytea NOT NULL,
    order_id bytea NOT NULL,
    kind text NOT NULL,
    fields json,
    commit_time_us bigint
);
CREATE TABLE IF NOT EXISTS feed_positions (
    feed text,
    partition integer,
    position numeric NOT NULL,
    PRIMARY KEY (feed, partition)
);
CREATE TABLE IF NOT EXISTS feed_losses (
    feed text NOT NULL,
    lost_count bigint NOT NULL,
    reported_at timestamptz NOT NULL DEFAULT now()
)
"""
COPY_EVENTS = "COPY order_events (shopper, order_id, kind, fields, commit_time_us) FROM STDIN"
INSERT_LOSS = "INSERT INTO feed_losses (feed, lost_count) VALUES (%s, %s)"
SELECT_LAST_LOSS = "SELECT reported_at FROM feed_losses WHERE feed = %s ORDER BY 1 DESC LIMIT 1"
SELECT_POSITIONS = "SELECT partition, position FROM feed_positions WHERE feed = %s"
UPSERT_POSITION = """
INSERT INTO feed_positions VALUES (%s, %s, %s)
ON CONFLICT (feed, partition) DO UPDATE SET position = excluded.position
"""


def convert_value(value: object) -> object:
    """Return `value` in a form that the JSON of PostgreSQL can hold and query.

    Bytes become hexadecimal text, NaN and the infinities become text, and NUL becomes U+FFFD.
    """
    match value:
        case bytes():
            return value.hex()
        case float() if not math.isfinite(value):
            return json.dumps(value)
        case str():
            return value.replace("\0", "\N{REPLACEMENT CHARACTER}")
        case list():
            return [convert_value(item) for item in value]
        case dict():
            return {convert_value(name): convert_value(item) for name, item in value.items()}
    return value


def convert_change(change: Change) -> tuple[object, ...]:
    """Return the row of `order_events` for `change`."""
    fields = None if change.row is None else json.dumps(convert_value(change.row))
    return change.key, change.sort_key, change.kind, fields, change.commit_time_us


def extract_commit_time(position: int) -> int:
    """Return the commit time in `position`, or 0 if it has none."""
    return position >> 32 & (2**64 - 1) if position >= 2**127 else 0


def is_new_position(position: int, last_position: int) -> bool:
    """Return whether a change is no repeat. After an `import`, only its time may be higher."""
    is_later = extract_commit_time(position) > extract_commit_time(last_position)
    return position > last_position or is_later


def store_page(database: psycopg.Connection, feed: str, page: FeedPage) -> None:
    """Store the changes of `page` that are not stored yet, and any loss that it reports."""
    with database.transaction(), database.cursor() as cursor:
        if page.lost_count:
            cursor.execute(INSERT_LOSS, [feed, page.lost_count])
        # An earlier consumer may still be running, or committing its last page.
        cursor.execute("LOCK TABLE feed_positions IN EXCLUSIVE MODE")
        positions: dict[int, Decimal] = dict(cursor.execute(SELECT_POSITIONS, [feed]).fetchall())
        changes = [
            change
            for change in page.changes
            if is_new_position(change.position, int(positions.get(change.partition, -1)))
        ]
        with cursor.copy(COPY_EVENTS) as events:
            for change in changes:
                events.write_row(convert_change(change))
        last_positions = {change.partition: change.position for change in changes}
        cursor.executemany(UPSERT_POSITION, [(feed, *item) for item in last_positions.items()])


def report_loss(database: psycopg.Connection, feed: str) -> bool:
    """Print the last loss of `feed` that is still in `feed_losses`. Return whether there is one."""
    if loss := database.execute(SELECT_LAST_LOSS, [feed]).fetchone():
        remedy = "scan the orders, and then delete its earlier rows from feed_losses"
        print(f"feed {feed!r} reported dropped changes at {loss[0]}: {remedy}", file=sys.stderr)
    return loss is not None


def main() -> None:
    """Copy the feed until it is empty, or with `--follow` until the process is stopped."""
    parser = argparse.ArgumentParser(description="Stream a feed of orders into PostgreSQL.")
    parser.add_argument("database_url")
    parser.add_argument("--feed", default="postgres")
    parser.add_argument("--follow", action="store_true", help="keep waiting for changes")
    arguments = parser.parse_args()
    with Client() as client, psycopg.connect(arguments.database_url, autocommit=True) as database:
        database.execute(SCHEMA)
        if arguments.follow:
            report_loss(database, arguments.feed)
        page = client.read_feed(arguments.feed)
        while (has_changes := page.changes or page.lost_count) or arguments.follow:
            if has_changes:
                store_page(database, arguments.feed, page)
            if page.lost_count and arguments.follow:
                report_loss(database, arguments.feed)
            page = client.read_feed(arguments.feed, page.cursor)
        if report_loss(database, arguments.feed):
            sys.exit(1)


if __name__ == "__main__":
    main()
