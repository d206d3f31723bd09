"""The orders, in SQLite. Each change is on disk before the step that depends on it begins."""

import hashlib
import secrets
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any, Literal, NamedTuple

NANO_DOLLARS_PER_CENT = 10**7

# open -> sending -> funded, or from either of the first two -> returning -> returned.
# A returned order is decided again if its money turns out to have stayed, or its deposit to have arrived.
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
CREATE TABLE IF NOT EXISTS sealing (id INTEGER PRIMARY KEY, key BLOB NOT NULL);
PRAGMA user_version = 2;
"""


class Order(NamedTuple):
    # All that Stripe can read of the order. It never sees the code.
    id: str
    code: str
    # The ledger's name for the payment. It is random, so the ledger and Stripe share no identifier.
    payment: str
    # Stripe's Checkout Session.
    session: str | None
    state: State
    # What is deposited. It is on disk before each try, since a repeat must name the same amount.
    cents: int
    # What is left of the card payment after refunds and disputes.
    kept_cents: int | None
    # The deposit's `index` in the ledger. A funded order has none if a restore has lost its deposit.
    position: int | None
    # Why the money goes back.
    reason: str | None

    def owed(self) -> int:
        return (self.kept_cents or 0) - (self.cents if self.state == "funded" else 0)

    def deposit(self) -> dict[str, Any]:
        """As the billing API takes it."""
        nano_dollars = self.cents * NANO_DOLLARS_PER_CENT
        return {"code": self.code, "nano_dollars": nano_dollars, "payment": self.payment}


class Orders:
    def __init__(self, path: Path) -> None:
        self.path = path
        path.touch(mode=0o600)
        with closing(sqlite3.connect(path, timeout=30)) as database, database:
            database.executescript(SCHEMA)
            # It is made before any order, so every backup has it.
            database.execute("INSERT OR IGNORE INTO sealing VALUES (1, ?)", [secrets.token_bytes(32)])
            self.key: bytes = database.execute("SELECT key FROM sealing").fetchone()[0]

    def run(self, statement: str, *values: object) -> list[Order]:
        with closing(sqlite3.connect(self.path, timeout=30)) as database, database:
            return [Order(*row) for row in database.execute(statement, values)]

    def add(self, code: str) -> Order:
        statement = "INSERT INTO orders (id, code, payment) VALUES (?, ?, ?) RETURNING *"
        return self.run(statement, secrets.token_hex(16), "".join(code.split()), secrets.token_hex(16))[0]

    def seal(self, order: Order) -> str:
        """What `recover` needs, in a form that only this database and its backups can read."""
        return self.masked(order.id, f"{order.id} {order.payment} {order.code}".encode()).hex()

    def recover(self, order_id: str, sealed: str) -> Order | None:
        """Puts back an order that is newer than the backup in use. `None` if another key sealed it."""
        words = self.masked(order_id, bytes.fromhex(sealed)).decode(errors="replace").split(" ")
        if words[0] == order_id:
            self.run("INSERT OR IGNORE INTO orders (id, payment, code) VALUES (?, ?, ?)", *words)
        return self.find(order_id)

    def masked(self, order_id: str, text: bytes) -> bytes:
        """An order is sealed once, so no mask is used for two texts."""
        mask = hashlib.shake_256(self.key + order_id.encode()).digest(len(text))
        return bytes(one ^ other for one, other in zip(text, mask, strict=True))

    def find(self, order_id: str) -> Order | None:
        return next(iter(self.run("SELECT * FROM orders WHERE id = ?", order_id)), None)

    def change(self, order: Order, **columns: object) -> Order:
        """Changes nothing if another request has moved the order on. Returns it as it is now."""
        settings = ", ".join(f"{name} = ?" for name in columns)
        statement = f"UPDATE orders SET {settings} WHERE id = ? AND state = ?"
        self.run(statement, *columns.values(), order.id, order.state)
        return self.run("SELECT * FROM orders WHERE id = ?", order.id)[0]

    def fund(self, order: Order, cents: int, position: int) -> Order:
        """The ledger's word stands, whatever another request has made of the order meanwhile."""
        statement = "UPDATE orders SET state = 'funded', cents = ?, position = ? WHERE id = ? RETURNING *"
        return self.run(statement, cents, position, order.id)[0]

    def claim(self, order: Order, cents: int, position: int) -> Order | None:
        """As `fund`, for a deposit that names no payment. `None` if another order has it."""
        rivals = "SELECT 1 FROM orders WHERE state = 'funded' AND id != ?3 AND code = ?4 COLLATE NOCASE"
        statement = (
            "UPDATE orders SET state = 'funded', cents = ?1, position = ?2"
            f" WHERE id = ?3 AND NOT EXISTS ({rivals}) RETURNING *"
        )
        return next(iter(self.run(statement, cents, position, order.id, order.code)), None)

    def note_kept(self, order: Order, cents: int) -> None:
        """A slow request can leave an old figure, which `reconcile` mends before it reports any."""
        self.run("UPDATE orders SET kept_cents = ? WHERE id = ?", cents, order.id)

    def unfinished(self) -> list[Order]:
        return self.run("SELECT * FROM orders WHERE state NOT IN ('funded', 'returned') AND session NOT NULL")

    def funded(self) -> list[Order]:
        return self.run("SELECT * FROM orders WHERE state = 'funded'")

    def losses(self) -> list[Order]:
        """Credit whose payment was later taken back. A deposit cannot be undone."""
        return self.run("SELECT * FROM orders WHERE state = 'funded' AND kept_cents < cents")

    def debts(self) -> list[Order]:
        """Payments of which some has bought nothing, and has not gone back."""
        return self.run(
            "SELECT * FROM orders WHERE state = 'returning' AND kept_cents > 0"
            " OR state = 'funded' AND kept_cents > cents"
        )
