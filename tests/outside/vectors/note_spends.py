"""Reading a spend of notes, and checking its equations one by one."""

from io import BytesIO

import showings
from formats import number
from notes import INDEX, OWNER, TRANSFER, E, Generation, H, Hash, L, Q, U, V, Y, Z, nullifier
from ristretto import ORDER, G, Point, decode

NOTE, DEPOSIT = 0, 1
SHOWING_BYTES = 576


class Spend:
    """One of a note or of a deposit."""

    def __init__(self, data: bytes) -> None:
        reader = BytesIO(data)
        version, self.salt, self.epoch, self.floor = (number(reader.read(it)) for it in (1, 8, 4, 4))
        self.name = reader.read(32)
        shape, self.sending, self.home, self.reserve = (number(reader.read(it)) for it in (1, 1, 7, 8))
        self.source, self.has_tree_proof, self.has_incoming = shape & 3, bool(shape & 4), bool(shape & 8)
        if version != 3 or self.source not in (NOTE, DEPOSIT):
            raise ValueError("not a spend of a note or a deposit")
        self.height = number(reader.read(8 * self.has_tree_proof))
        self.memo = reader.read(52 if self.sending else 0)
        self.count = 1 if self.sending == TRANSFER else self.sending
        self.nullifier = nullifier(self.name, self.source != NOTE)

        # The numbers of points and of equations, part by part.
        states = 1 + min(self.count, 8)
        parts = [(states + 6, states + 3)]
        parts += [(5, 4)] * (self.source == NOTE) + [(3, 2)] * self.has_incoming + [(6, 3)] * bool(self.count)
        self.points, self.announcements = (
            [reader.read(32) for _ in range(sum(counts))] for counts in zip(*parts, strict=True)
        )
        self.state, *self.sent = self.points[:states]
        self.showing = reader.read(SHOWING_BYTES * self.has_tree_proof)
        self.challenged = data[: reader.tell()]
        self.blind_response = number(reader.read(32 * self.has_tree_proof))
        self.responses = [number(word) for word in iter(lambda: reader.read(32), b"")]

    def challenge(self, generation: Generation, root: bytes, digest: bytes) -> int:
        return Hash("spend", generation.keys, root, digest, self.challenged).short()

    def equations_hold(self, generation: Generation, c: int) -> bool:
        points, secrets = map(decode, self.points[1 + len(self.sent) :]), iter(self.responses)
        owner, credit = next(secrets), next(secrets)
        sums: list[Point] = []
        products: list[bool] = []

        def pair(key: int) -> tuple[Point, Point]:
            point, product = next(points), next(points)
            products.append(key * point == product)
            return point, product

        def shown(rest: Point) -> None:
            (a, product), r = pair(generation.x), next(points)
            e, r2, r3, blind = (next(secrets) for _ in range(4))
            sums.extend([r2 * r - e * a - c * product, c * U + owner * OWNER + blind * H + rest - r3 * r])

        def listed(d: int, y: int) -> None:
            point, product = pair(y)
            sums.append(next(secrets) * G - d * point - c * product)

        def ranged(amount: int) -> None:
            for place in (16, 32):
                digit = next(secrets)
                listed(digit, generation.digits)
                amount -= digit << place
            listed(amount, generation.digits)

        def holds(state: bytes, amount: int, index: int) -> None:
            key, home, blind = (next(secrets) for _ in range(3))
            contents = amount * V + key * Q + owner * OWNER + home * L + blind * H + index * INDEX
            sums.append(contents - c * decode(state))

        k, index, home = c * Hash("entry", self.name).scalar(), 0, c * self.home * L
        if self.source == NOTE:
            k, age, index = (next(secrets) for _ in range(3))
            sums.append(k * decode(self.name) - c * Z)
            tables = zip(generation.lookbacks, generation.ages, strict=True)
            listed(age, next(y for lookback, y in tables if self.epoch - lookback <= self.floor))
            shown(credit * V + k * Q + home + (c * self.epoch - age) * E + index * INDEX)
        left = credit - c * self.reserve
        if self.has_incoming:
            incoming = next(secrets)
            shown(c * Y + incoming * V + k * Q + home)
            left += incoming
        if self.count:
            sent = next(secrets)
            ranged(sent)
            for state in self.sent:
                holds(state, sent, 0)
            left -= self.count * sent
        ranged(left)
        holds(self.state, left, index + c)

        is_canonical = all(0 < it < ORDER for it in self.responses) and bytes(32) not in self.points
        is_whole = next(secrets, None) is None
        return is_canonical and is_whole and all(products) and list(map(bytes, sums)) == self.announcements

    def tree_proof_holds(self, generation: Generation, root: bytes, c: int) -> bool:
        key, public, shared = generation.member, [number(root), 0, 0, 0], self.responses[:1]
        if self.source == DEPOSIT:
            key, shared = generation.deposit, self.responses[:2]
            public[1:] = self.epoch, self.floor, number(self.name)
        responses = [*shared, 0][:2] + [self.blind_response]
        are_integers = all(2**240 <= it < 2**252 for it in shared)
        return are_integers and showings.holds(key, self.showing, public, responses, c)
