"""The orders, in SQLite. Each change is on disk before the step that depends on it begins."""

import secrets
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any, Literal, NamedTuple

NANO_DOLLARS_PER_CENT = 10**7

# open -> sending -> funded, or from either of the first two -> returning -> returned.
State = Literal["open", "sending", "funded", "returning", "returned"]

SCHEMA = """
CREATE TABLE IF NOT EXISTS orders (
    id TEXT PRIMARY KEY,
    code TEXT NOT NULL,
    payment TEXT NOT NULL,
    session TEXT,
    state TEXT NOT NULL DEFAULT 'open',
    cents INTEGER NOT NULL DEFAULT 0,
    kept_cents INTEGER,
    position INTEGER,
    reason TEXT
);
PRAGMA user_version = 1;
"""


class Order(NamedTuple):
    # All that Stripe is told of the order. It never sees the code.
    id: str
    code: str
    # The ledger's name for the payment. It is random, so the ledger and Stripe share no identifier.
    payment: str
    # Stripe's Checkout Session.
    session: str | None
    state: State
    # What is deposited. It is fixed before the first try, since a repeat must name the same amount.
    cents: int
    # What is left of the card payment after refunds and disputes.
    kept_cents: int | None
    # The deposit's `index` in the ledger.
    position: int | None
    # Why the money goes back.
    reason: str | None

    def deposit(self) -> dict[str, Any]:
        """As the billing API takes it."""
        nano_dollars = self.cents * NANO_DOLLARS_PER_CENT
        return {"code": self.code, "nano_dollars": nano_dollars, "payment": self.payment}


class Orders:
    def __init__(self, path: Path) -> None:
        self.path = path
        path.touch(mode=0o600)
        with closing(sqlite3.connect(path)) as database:
            database.executescript(SCHEMA)

    def run(self, statement: str, *values: object) -> list[Order]:
        with closing(sqlite3.connect(self.path, timeout=30)) as database, database:
            return [Order(*row) for row in database.execute(statement, values)]

    def add(self, code: str) -> Order:
        statement = "INSERT INTO orders (id, code, payment) VALUES (?, ?, ?) RETURNING *"
        return self.run(statement, secrets.token_hex(16), code, secrets.token_hex(16))[0]

    def find(self, order_id: str) -> Order | None:
        return next(iter(self.run("SELECT * FROM orders WHERE id = ?", order_id)), None)

    def change(self, order: Order, **columns: object) -> Order:
        """Changes nothing if another request has moved the order on. Returns it as it is now."""
        settings = ", ".join(f"{name} = ?" for name in columns)
        statement = f"UPDATE orders SET {settings} WHERE id = ? AND state = ?"
        self.run(statement, *columns.values(), order.id, order.state)
        return self.run("SELECT * FROM orders WHERE id = ?", order.id)[0]

    def note_kept(self, order: Order, cents: int) -> None:
        """The figure only falls, so a slow request cannot undo a refund that a quicker one noted."""
        statement = "UPDATE orders SET kept_cents = min(coalesce(kept_cents, ?), ?) WHERE id = ?"
        self.run(statement, cents, cents, order.id)

    def unfinished(self) -> list[Order]:
        return self.run("SELECT * FROM orders WHERE state NOT IN ('funded', 'returned') AND session NOT NULL")

    def losses(self) -> list[Order]:
        """Credit whose payment was later taken back. A deposit cannot be undone."""
        return self.run("SELECT * FROM orders WHERE state = 'funded' AND kept_cents < cents")

    def for_restore(self) -> dict[str, Any]:
        """The file for `quietmeter restore --deposits`: every deposit that was sent, answered or not."""
        sent = self.run(
            "SELECT * FROM orders WHERE state = 'funded' OR state = 'sending'"
            " AND code NOT IN (SELECT code FROM orders WHERE state = 'funded')"
        )
        deposits = [it.deposit() | ({} if it.position is None else {"index": it.position}) for it in sent]
        return {"deposits": deposits}
