"""Searches for forgeries in a small algebraic group model.

Each point that the forger sends is an unknown sum of all that he has seen, and each secret is an
unknown number. A proof that answers two challenges has secrets that satisfy its equations, whatever
the keys and the generators' logarithms are. So those are drawn many times, and each draw gives a
polynomial in the unknowns. More polynomials say that the result is a cheat. A Groebner basis of 1
shows that no choice of unknowns satisfies them all.

The equations are those of docs/notes.md. Notes here hold an amount, a key and a kind, whose generator is `K`.
"""

import itertools
import random
import unittest

from sympy import GF, grevlex, ring
from sympy.polys.groebnertools import groebner

ORDER = 2**252 + 27742317777372353535851937790883648493
SEEN = ["G", "U", "V", "Q", "K", "Z", "X", "Y", "Y2", "W0", "W1", "W2", "A0", "A1", "A2", "A3"]
NAMES = [f"{point}{i}" for point in "PRA" for i in range(len(SEEN))]
RING, *UNKNOWNS = ring(NAMES + ["t0", "t1", "t2", "p", "q", "e", "a", "k"], GF(ORDER), grevlex)
*_, t0, t1, t2, p, q, e, a, k = UNKNOWNS
PARTS = {name: UNKNOWNS[i * len(SEEN) :][: len(SEEN)] for i, name in enumerate("PRA")}
CREDIT, TRANSFER, ROOM = range(3)
# The third is signed under another generation's key.
CONTENTS = [(5, 11, CREDIT), (7, 13, CREDIT), (1000, 17, ROOM), (900, 19, ROOM)]
random.seed(1)
EXPONENTS = [random.randrange(ORDER) for _ in CONTENTS]


class Draw:
    """The logarithms of all points, under one choice of keys."""

    def __init__(self, mistake):
        x, x2, y, y2, self.U, self.V, self.Q, self.Z = (random.randrange(ORDER) for _ in range(8))
        self.K = 0 if mistake == "no kind" else random.randrange(ORDER)
        x2 = x if mistake == "one x" else x2
        y2 = y if mistake == "one y" else y2
        self.x, self.y, self.G, self.X, self.Y, self.Y2 = x, y, 1, x, y, y2
        self.W0, self.W1, self.W2 = (pow(it, -1, ORDER) for it in (y, y + 1, y2 + 2))
        exponents = EXPONENTS[:1] * 4 if mistake == "one e" else EXPONENTS
        self.A0, self.A1, self.A2, self.A3 = (
            self.message(*contents) * pow(key + exponent, -1, ORDER)
            for contents, key, exponent in zip(CONTENTS, (x, x, x2, x), exponents, strict=True)
        )
        self.P, self.R, self.A = (
            sum(part * getattr(self, name) for part, name in zip(PARTS[point], SEEN, strict=True))
            for point in "PRA"
        )

    def message(self, amount, key, kind=CREDIT):
        return self.U + amount * self.V + key * self.Q + kind * self.K


def independent(polynomials):
    rows = []
    for it in polynomials:
        for row in rows:
            it -= row * it.get(row.LM, 0)
        if it:
            it = it.monic()
            rows = [row - it * row.get(it.LM, 0) for row in rows] + [it]
    return rows


def can_forge(equations, cheats, mistake):
    draws = [equations(Draw(mistake)) for _ in range(3 * len(SEEN))]
    each = [independent(it) for it in zip(*draws, strict=True)]
    assert all(len(it) < len(draws) for it in each), "too few draws"
    system = independent(sum(each, []))
    # A point that is not the identity has some part that is not zero.
    cases = [[]] if mistake == "identity" else [[part * t0 - 1] for part in PARTS["A"]]
    for case in cases:
        basis = groebner(system + case, RING)
        if any(groebner(basis + cheat, RING) != [RING.one] for cheat in cheats):
            return True
    return False


def folded(w):
    return [(p * w.x + q) * w.A + w.message(a, k)]


def shown(w, kind=CREDIT):
    return [w.x * w.A - w.P, p * w.R - e * w.A - w.P, w.message(a, k, kind) - q * w.R]


def shown_unsent(w):
    """Version 4 of a spend, in which the gateway supplies the product."""
    return [p * w.R - (e + w.x) * w.A, w.message(a, k) - q * w.R]


def shown_as_room(w):
    return shown(w, ROOM)


def shown_as_transfer(w):
    return shown(w, TRANSFER)


def listed(w):
    return [w.y * w.A - w.P, p * w.G - a * w.A - w.P]


def listed_unsent(w):
    return [p * w.G - (a + w.y) * w.A]


def two_names(w):
    return [k * w.A - w.Z, k * w.R - w.Z]


def two_openings(w):
    return [a * w.V + k * w.Q - w.A, p * w.V + q * w.Q - w.A]


def two_kinds(w):
    return [a * w.V + k * w.Q + ROOM * w.K - w.A, p * w.V + q * w.Q - w.A]


UNSIGNED = [
    [first * t1 - 1, second * t2 - 1]
    for first, second in itertools.product(*[(a - amount, k - key) for amount, key, _ in CONTENTS[:2]])
]
OTHER_ROOM = [[(a - 900) * t1 - 1], [(k - 19) * t1 - 1]]
ANYTHING = [[]]
UNLISTED = [[a * (a - 1) * t1 - 1]]
UNEQUAL = [[(one - other) * t1 - 1] for one, other in zip(PARTS["A"], PARTS["R"], strict=True)]

CHECKS = [
    ("shown: a signed note", shown, [[a - 5, k - 11]], None, True),
    ("shown: unsigned contents", shown, UNSIGNED, None, False),
    ("shown: unsigned contents, with the identity allowed", shown, UNSIGNED, "identity", True),
    ("shown: unsigned contents, with one e for two notes", shown, UNSIGNED, "one e", True),
    (
        "shown: unsigned contents, with the product unchecked",
        lambda w: shown(w)[1:],
        [[a - 9, p - 1, q - 1, e, k - 1, *PARTS["A"][1:]]],
        None,
        True,
    ),
    ("shown with no product: a signed note", shown_unsent, [[a - 5, k - 11]], None, True),
    ("shown with no product: unsigned contents", shown_unsent, UNSIGNED, None, False),
    ("room: as credit", shown, [[a - 900, k - 19]], None, False),
    ("room: as credit, with no kind", shown, [[a - 900, k - 19]], "no kind", True),
    ("room: as a transfer", shown_as_transfer, ANYTHING, None, False),
    ("room: as a transfer, with no kind", shown_as_transfer, ANYTHING, "no kind", True),
    ("room: a signed one", shown_as_room, [[a - 900, k - 19]], None, True),
    ("room: credit, or any other", shown_as_room, OTHER_ROOM, None, False),
    ("room: another generation's, with one key", shown_as_room, OTHER_ROOM, "one x", True),
    ("holds: one state of two kinds", two_kinds, ANYTHING, "identity", False),
    ("holds: one state of two kinds, with no kind", two_kinds, ANYTHING, "no kind", True),
    ("listed with no product: a listed number", listed_unsent, [[a - 1]], None, True),
    ("listed with no product: another number", listed_unsent, UNLISTED, None, False),
    ("listed: a listed number", listed, [[a - 1]], None, True),
    ("listed: another number", listed, UNLISTED, None, False),
    ("listed: another number, with the identity allowed", listed, UNLISTED, "identity", True),
    ("listed: another number, with one key for two tables", listed, UNLISTED, "one y", True),
    ("serial: a name", two_names, [[k - 11]], None, True),
    ("serial: two names for a key", two_names, UNEQUAL, "identity", False),
    ("holds: two openings", two_openings, [[(a - p) * t1 - 1], [(k - q) * t1 - 1]], "identity", False),
    ("shown as one equation: unsigned contents", folded, UNSIGNED, None, True),
    (
        "shown as one equation: unsigned contents, with p not zero",
        folded,
        [it + [p * e - 1] for it in UNSIGNED],
        None,
        False,
    ),
    (
        "shown as one equation: unsigned contents, with its nonce not zero",
        lambda w: folded(w) + shown(w)[:1],
        UNSIGNED,
        None,
        False,
    ),
]


class Forgeries(unittest.TestCase):
    def test_only_true_claims_and_planted_mistakes_pass(self):
        for name, equations, cheats, mistake, is_possible in CHECKS:
            with self.subTest(name):
                self.assertEqual(can_forge(equations, cheats, mistake), is_possible)
