"""The refund signature, written from docs/groth16.md."""

import functools
import itertools

from lib import promises_notes as notes
from lib.promises_world import TICKET_OF_NOTES, ticket_of, unb64

P = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
D = -10240 * pow(10241, -1, P) % P
G = (
    0x3EA5C4673A121CA35ED37EE3B172F5EE04315C657FBE375F512DFEA318D56FE5,
    0x57137B83EA6EDB4F78F7D30D3F616CB3B9AA6E8E40808413C10CEA38D50C55CB,
)
number = functools.partial(int.from_bytes, byteorder="little")


@functools.cache
def poseidon_constants(width, partial):
    bits = [int(b) for b in f"{1:02b}{0:04b}{255:012b}{width:012b}{8:010b}{partial:010b}" + "1" * 30]

    def step():
        bits.append(bits[-80] ^ bits[-67] ^ bits[-57] ^ bits[-42] ^ bits[-29] ^ bits[-18])
        return bits[-1]

    def draw():
        kept = (second for first, second in iter(lambda: (step(), step()), None) if first)
        return int("".join(map(str, itertools.islice(kept, 255))), 2)

    for _ in range(160):
        step()
    rounds = list(itertools.islice((n for n in iter(draw, None) if n < P), width * (8 + partial)))
    xs, ys = [draw() for _ in range(width)], [draw() for _ in range(width)]
    return rounds, [[pow(x + y, -1, P) for y in ys] for x in xs]


def poseidon(*words):
    width, partial = len(words), {3: 57, 5: 60}[len(words)]
    rounds, matrix = poseidon_constants(width, partial)
    for i in range(8 + partial):
        words = [w + c for w, c in zip(words, rounds[i * width : (i + 1) * width], strict=False)]
        words = [pow(w, 5, P) if j == 0 or not 4 <= i < 4 + partial else w for j, w in enumerate(words)]
        words = [sum(m * w for m, w in zip(row, words, strict=False)) % P for row in matrix]
    return words[1]


def add(a, b):
    """Jubjub points as (u, v, z), projective."""
    zz, uu, vv = a[2] * b[2] % P, a[0] * b[0] % P, a[1] * b[1] % P
    e = D * uu * vv % P
    f, g = zz * zz - e, zz * zz + e
    return zz * f * (a[0] * b[1] + a[1] * b[0]) % P, zz * g * (vv + uu) % P, f * g % P


def times(scalar, point):
    return functools.reduce(add, (p for i, p in enumerate(doublings(point)) if scalar >> i & 1), (0, 1, 1))


@functools.cache
def doublings(point):
    return list(itertools.accumulate(range(255), lambda p, _: add(p, p), initial=(*point, 1)))


@functools.cache
def key_point(key):
    v, odd = number(bytes.fromhex(key)) % 2**255, bytes.fromhex(key)[31] >> 7
    square, q = (v * v - 1) * pow(D * v * v + 1, -1, P) % P, (P - 1) >> 32
    m, c, t, u = 32, pow(7, q, P), pow(square, q, P), pow(square, (q + 1) // 2, P)  # Tonelli and Shanks
    while t != 1:
        i = next(i for i in range(1, m) if pow(t, 2**i, P) == 1)
        b = pow(c, 2 ** (m - i - 1), P)
        m, c, t, u = i, b * b % P, t * b * b % P, u * b % P
    return (u if u % 2 == odd else P - u), v


@functools.cache
def is_signed(text, keys):
    """`keys` are its generation's: the deployment's id, the refund key and the verifying key, in hex."""
    t, parts = ticket_of(text), [bytes.fromhex(it) for it in keys]
    if unb64(text)[0] == TICKET_OF_NOTES:
        return len(t.signature) == 128 and notes.is_signed(t, parts[1], notes.h("id", *parts)[:32])
    (u, v), r, response = key_point(keys[1]), number(t.signature[:32]), number(t.signature[32:])
    packed = t.salt + (t.refund << 64) + (t.epoch << 120)
    e = poseidon(poseidon(6, u, v), r, number(t.nullifier), number(t.state), packed) % 2**128
    x, _, z = add(times(response, G), times(e, (P - u, v)))
    return x == r * z % P
