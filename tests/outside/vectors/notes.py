"""The scheme of notes: its hash, its keys and tables, and what a gateway signs."""

from collections.abc import Iterator
from dataclasses import dataclass

from blake3 import blake3

from formats import Refund, little, number
from ristretto import ORDER, G, Point, decode, from_uniform

TRANSFER = 255


class Hash:
    """`h`, from which values are drawn in turn."""

    def __init__(self, purpose: str, *parts: bytes) -> None:
        framed = (little(len(it), 8) + it for it in (b"quietmeter notes 1", purpose.encode(), *parts))
        self._hash, self._at = blake3(b"".join(framed)), 0

    def take(self, length: int) -> bytes:
        self._at += length
        return self._hash.digest(length, seek=self._at - length)

    def word(self) -> bytes:
        return self.take(32)

    def scalar(self) -> int:
        return number(self.take(64)) % ORDER

    def short(self) -> int:
        return number(self.take(16))


GENERATORS = [G, *(from_uniform(Hash("generator", bytes([i])).take(64)) for i in range(1, 11))]
_, U, Y, V, Q, OWNER, L, H, E, Z, INDEX = GENERATORS


def scalar_bytes(value: int) -> bytes:
    return little(value % ORDER, 32)


def nullifier(name: bytes, is_entry: bool) -> bytes:
    word = Hash("entry nullifier" if is_entry else "nullifier", name).word()
    return word[:1] + name[1:2] + word[2:31] + b"\0"


def table(y: int, count: int) -> bytes:
    entries = [G / (y + d) for d in range(count)]
    encoded = b"".join(map(bytes, entries))
    name = Hash("table", bytes(y * G), encoded).word()
    weights = Hash("table weights", name)
    total = sum((weights.short() * entry for entry in entries), Point())
    n = Hash("table nonce", scalar_bytes(y), name).scalar()
    c = Hash("table proof", name, bytes(n * total), bytes(n * G)).scalar()
    return encoded + scalar_bytes(c) + scalar_bytes(n + c * y)


@dataclass(frozen=True)
class Message:
    kind: int
    state: bytes
    offset: int
    refund: int
    epoch: int

    def point(self) -> Point:
        return U + self.kind * Y + decode(self.state) + self.offset * Q + self.refund * V + self.epoch * E

    def id(self, keys: bytes) -> bytes:
        terms = (scalar_bytes(self.offset), little(self.refund, 8), little(self.epoch, 4))
        return Hash("message", keys, bytes([self.kind]), self.state, *terms).word()


def messages(refund: Refund, sending: int, states: list[bytes]) -> Iterator[Message]:
    def ticket(state: bytes, place: int, amount: int) -> Message:
        offset = Hash("offset", little(refund.nullifier, 32), state, bytes([place])).scalar()
        return Message(0, state, offset, amount, refund.epoch)

    yield ticket(little(refund.state, 32), 0, refund.amount)
    if sending == TRANSFER:
        yield Message(1, states[0], 0, 0, 0)
    else:
        yield from (ticket(states[lane % 8], lane + 1, 0) for lane in range(sending))


class Generation:
    """What a gateway knows."""

    def __init__(self, seed: bytes, deployment_id: bytes, verifying_key: bytes) -> None:
        count, secrets = verifying_key[2], Hash("keys", seed)
        self.seed = seed
        self.x, self.digits, *self.ages = (secrets.scalar() for _ in range(count + 2))
        self.lookbacks = [number(verifying_key[3 + 4 * i :][:4]) for i in range(count)]
        rest = verifying_key[3 + 4 * count :]
        self.table_keys, rest = rest[: 32 * (count + 1)], rest[32 * (count + 1) :]
        self.member, self.deposit = rest[: len(rest) // 2], rest[len(rest) // 2 :]
        self.keys = Hash("id", deployment_id, bytes(self.x * G), verifying_key).word()

    def note(self, message: Message) -> bytes:
        name = message.id(self.keys)
        drawn = Hash("signing", self.seed, name)
        e, n = drawn.scalar(), drawn.scalar()
        a = message.point() / (self.x + e)
        c = Hash("receipt", name, scalar_bytes(e), bytes(a) + bytes(n * a) + bytes(n * G)).scalar()
        return bytes(a) + b"".join(map(scalar_bytes, (e, c, n + c * self.x)))

    def ticket(self, refund: Refund, sending: int, states: list[bytes], memo: bytes) -> bytes:
        signed = map(self.note, messages(refund, sending, states))
        return b"".join([bytes([2, sending]), refund.encode(), *states, memo, *signed])
