"""What a wallet's secret is enough to read from a refund ticket of notes."""

from dataclasses import dataclass

from credit import Ticket
from formats import Refund, little, number
from notes import INDEX, OWNER, TRANSFER, H, Hash, L, Q, V, Y, Z, messages, nullifier
from poseidon import poseidon
from ristretto import ORDER, decode

MEMBER_KEY, STUBBED_COMMITMENT, STUB = 8, 9, 10
ROOM_MARK = bytes([6]) + bytes(31)


def membership(secret: int, ticket: Ticket) -> tuple[int, int]:
    return poseidon(MEMBER_KEY, secret, 0), poseidon(STUB, secret, ticket.number())


def account(secret: int, deployment_id: bytes) -> bytes:
    return Hash("account", little(secret, 32), deployment_id).word()


@dataclass(frozen=True)
class Note:
    ticket: int
    amount: int
    home: int
    key: int

    def nullifier(self) -> bytes:
        return nullifier(bytes(Z / self.key), is_entry=False)


@dataclass(frozen=True)
class Reader:
    account: bytes
    owner: int
    homes: list[int]

    def _home(self, state: bytes, amount: int, index: int, key: int, blind: int) -> int | None:
        rest = decode(state) - (amount * V + key * Q + self.owner * OWNER + index * INDEX + blind * H)
        return next((home for home in [0, *self.homes] if home * L == rest), None)

    def read(
        self, ticket: Ticket, refund: Refund, sending: int, states: list[bytes], memo: bytes
    ) -> list[Note]:
        """The lane's next note, and those of a split."""
        own = (Hash("ticket", self.account, little(refund.nullifier, 32)).word(), little(ticket.number(), 14))
        state, signed = little(refund.state, 32), list(messages(refund, sending, states))
        pads = Hash("pad", *own, state)
        salt, memo = (
            little(number(text) ^ number(pads.take(len(text))), len(text))
            for text in (little(refund.salt, 8), memo)
        )
        written = (*own, little(refund.epoch, 4), salt, bytes([sending]), memo)

        drawn = Hash("left", *written, b"".join(states))
        key, blind = drawn.scalar(), drawn.scalar()
        homes = (
            (left, self._home(state, left, ticket.index + 1, key, blind)) for left in (number(salt[:6]), 0)
        )
        left, home = next((left, home) for left, home in homes if home is not None)
        notes = [Note(ticket.number() + 1, left + refund.amount, home, (key + signed[0].offset) % ORDER)]

        sent, first, drawn = number(memo[:6]), number(memo[6:20]), Hash("sent", *written, b"")
        secrets = [(drawn.scalar(), drawn.scalar()) for _ in states]
        for lane in range(0 if sending == TRANSFER else sending):
            key, blind = secrets[lane % 8]
            unmarked = decode(states[lane % 8]) - (2 if memo[20:] == ROOM_MARK else 0) * Y
            found = self._home(bytes(unmarked), sent, 0, key, blind)
            if found is None:
                raise ValueError("a lane's state does not open")
            notes.append(Note(first + (lane << 32), sent, found, (key + signed[lane + 1].offset) % ORDER))
        return notes
