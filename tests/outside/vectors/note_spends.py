"""Reading a spend of notes, and checking its equations one by one."""

from io import BytesIO

import showings
from formats import little, number
from notes import INDEX, OWNER, TRANSFER, E, Generation, H, Hash, L, Q, U, V, Y, Z, nullifier
from ristretto import ORDER, G, Point, decode

NOTE, DEPOSIT, GATE = 0, 1, 2
SHOWING_BYTES = {3: 576, 4: 480}


class Spend:
    """One of a note, a deposit or a gate."""

    def __init__(self, data: bytes) -> None:
        reader = BytesIO(data)
        self.version, self.salt, self.epoch, self.floor = (number(reader.read(it)) for it in (1, 8, 4, 4))
        self.name = reader.read(32)
        shape, self.sending, self.home, self.reserve = (number(reader.read(it)) for it in (1, 1, 7, 8))
        self.source, self.has_tree_proof, self.has_incoming = shape & 3, bool(shape & 4), bool(shape & 8)
        self.has_room = bool(shape & 16)
        if self.version not in SHOWING_BYTES or self.source not in (NOTE, DEPOSIT, GATE):
            raise ValueError("not a spend of a note, a deposit or a gate")
        self.height = number(reader.read(8 * self.has_tree_proof))
        self.memo = reader.read(52 if self.sending else 0)
        self.count = 1 if self.sending == TRANSFER else self.sending
        self.nullifier = nullifier(self.name, self.source != NOTE)

        # The numbers of points and of equations, part by part.
        states, pair = 1 + min(self.count, 8), 2 if self.version == 3 else 1
        parts = [(states + 3 * pair, states + 3)] + [(2 * pair + 1, 4)] * (self.source == NOTE)
        parts += [(pair + 1, 2)] * self.has_incoming + [(3 * pair, 3)] * bool(self.count)
        self.points, self.announcements = (
            [reader.read(32) for _ in range(sum(counts))] for counts in zip(*parts, strict=True)
        )
        self.state, *self.sent = self.points[:states]
        self.showing = reader.read(SHOWING_BYTES[self.version] * self.has_tree_proof)
        self.challenged = data[: reader.tell()]
        self.blind_response = number(reader.read(32 * self.has_tree_proof))
        self.responses = [number(word) for word in iter(lambda: reader.read(32), b"")]

    def challenge(self, generation: Generation, root: bytes, digest: bytes) -> int:
        """For a spend that is filed before its generation has ended."""
        proved = [] if self.version == 3 else [little(self.epoch, 4)]
        return Hash("spend", generation.keys, root, digest, self.challenged, *proved).short()

    def equations_hold(self, generation: Generation, c: int, previous: int = 0) -> bool:
        """`previous` is the `x` of the generation before."""
        points, secrets = map(decode, self.points[1 + len(self.sent) :]), iter(self.responses)
        owner, credit = next(secrets), next(secrets)
        sums: list[Point] = []
        products: list[bool] = []

        def pair(key: int) -> tuple[Point, Point]:
            point = next(points)
            if self.version == 3:
                products.append(key * point == next(points))
            return point, key * point

        def shown(rest: Point, x: int = generation.x) -> None:
            (a, product), r = pair(x), next(points)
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

        def holds(state: bytes, amount: int, index: int, kind: int = 0) -> None:
            key, home, blind = (next(secrets) for _ in range(3))
            contents = amount * V + key * Q + owner * OWNER + home * L + blind * H + index * INDEX
            sums.append(contents + kind * Y - c * decode(state))

        k, index, home = c * Hash("entry", self.name).scalar(), 0, c * self.home * L
        kind = 2 * c * self.has_room
        if self.source == NOTE:
            k, age, index = (next(secrets) for _ in range(3))
            sums.append(k * decode(self.name) - c * Z)
            tables = zip(generation.lookbacks, generation.ages, strict=True)
            listed(age, next(y for lookback, y in tables if self.epoch - lookback <= self.floor))
            shown(kind * Y + credit * V + k * Q + home + (c * self.epoch - age) * E + index * INDEX)
        left = credit - c * self.reserve
        sent = next(secrets) if self.has_room else 0
        if self.has_room or self.source == GATE:
            shown(c * Y + (credit - sent) * V + k * Q + home, previous)
        elif self.has_incoming:
            incoming = next(secrets)
            shown(c * Y + incoming * V + k * Q + home)
            left += incoming
        if self.count:
            sent = sent if self.has_room else next(secrets)
            ranged(sent)
            for state in self.sent:
                holds(state, sent, 0, kind)
            left -= self.count * sent
        ranged(left)
        holds(self.state, left, index + c)

        is_canonical = all(0 < it < ORDER for it in self.responses) and bytes(32) not in self.points
        is_whole = next(secrets, None) is None
        return is_canonical and is_whole and all(products) and list(map(bytes, sums)) == self.announcements

    def tree_proof_holds(self, generation: Generation, root: bytes, c: int, of_gates: bytes = b"") -> bool:
        key, public, shared = generation.member, [number(root), 0, 0, 0], self.responses[:1]
        if self.source != NOTE:
            key, shared = of_gates if self.source == GATE else generation.deposit, self.responses[:2]
            public[1:] = self.epoch, self.floor, number(self.name)
        responses = [*shared, 0][:2] + [self.blind_response]
        are_integers = all(2**240 <= it < 2**252 for it in shared)
        return are_integers and showings.holds(key, self.showing, public, responses, c)
