"""The check of a tree proof's showing, on py_ecc's pairing."""

from typing import Any

from py_ecc.optimized_bls12_381 import optimized_curve as curve
from py_ecc.optimized_bls12_381.optimized_pairing import final_exponentiate, pairing

import bls


def _points(data: bytes, size: int) -> list[Any]:
    decoded = [bls.decode(data[at : at + size]) for at in range(0, len(data), size)]
    if size == 96:
        return [(*(type(curve.G1[0])(it.c0) for it in point), curve.G1[2]) for point in decoded]
    return [(*(type(curve.G2[0])([it.c0, it.c1]) for it in point), curve.G2[2]) for point in decoded]


def _sum(points: list[Any], scalars: list[int]) -> Any:
    total = curve.Z1
    for point, scalar in zip(points, scalars, strict=True):
        total = curve.add(total, curve.multiply(point, scalar))
    return total


def holds(key: bytes, showing: bytes, public: list[int], responses: list[int], challenge: int) -> bool:
    [alpha], (beta, gamma, delta) = _points(key[1:97], 96), _points(key[97:673], 192)
    rows = _points(key[673:], 96)
    (a, c, t, *sent), [b] = _points(showing[:-192], 96), _points(showing[-192:], 192)
    s = curve.multiply(
        curve.add(_sum(rows[5:], responses), curve.neg(t)), pow(challenge, -1, curve.curve_order)
    )
    # Gateways of earlier releases read it.
    if not all(curve.eq(s, it) for it in sent):
        return False
    inputs = _sum([*rows[:5], s], [1, *public, 1])
    pairs = [(beta, alpha), (gamma, inputs), (delta, c)]
    product = pairing(b, curve.neg(a), final_exponentiate=False)
    for pair in pairs:
        product *= pairing(*pair, final_exponentiate=False)
    return bool(final_exponentiate(product) == product.one())
