"""The nullifiers and receipts of notes, written from docs/notes.md, BLAKE3's specification and RFC 9496."""

import functools
import itertools
import struct

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
I = pow(2, (P - 1) // 4, P)  # noqa: E741
IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
SHUFFLE = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
QUARTERS = [(i, 4 + (i + k) % 4, 8 + (i + 2 * k) % 4, 12 + (i + 3 * k) % 4) for k in (0, 1) for i in range(4)]
FIRST, LAST, PARENT, ROOT = 1, 2, 4, 8
BASE, UNIT, KIND, AMOUNT, KEY, EPOCH = 0, 1, 2, 3, 4, 8
number = functools.partial(int.from_bytes, byteorder="little")


def compress(chain, block, counter, flags):
    m = struct.unpack("<16I", block.ljust(64, b"\0"))
    v = [*struct.unpack("<8I", chain[:32]), *IV[:4], counter, 0, len(block), flags]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(QUARTERS):
            for word, first, second in (m[2 * i], 16, 12), (m[2 * i + 1], 8, 7):
                v[a] = (v[a] + v[b] + word) % 2**32
                v[d] = ((v[d] ^ v[a]) * (2**32 + 1) >> first) % 2**32
                v[c] = (v[c] + v[d]) % 2**32
                v[b] = ((v[b] ^ v[c]) * (2**32 + 1) >> second) % 2**32
        m = [m[i] for i in SHUFFLE]
    others = [*v[8:], *struct.unpack("<8I", chain[:32])]
    return struct.pack("<16I", *(x ^ y for x, y in zip(v, others, strict=True)))


def blake3(data, chunk=0, root=ROOT):
    """64 bytes of the hash of some bytes, or of a subtree that begins with that chunk."""
    chain = struct.pack("<8I", *IV)
    if len(data) > 1024:
        half = 1 << (len(data) - 1).bit_length() - 1
        children = blake3(data[:half], chunk, 0)[:32] + blake3(data[half:], chunk + half // 1024, 0)[:32]
        return compress(chain, children, 0, PARENT | root)
    for at in range(0, len(data), 64):
        flags = FIRST * (at == 0) | (LAST | root) * (at + 64 >= len(data))
        chain = compress(chain, data[at : at + 64], chunk, flags)
    return chain


@functools.cache
def h(purpose, *parts):
    parts = b"quietmeter notes 1", purpose.encode(), *parts
    return blake3(b"".join(struct.pack("<Q", len(part)) + part for part in parts))


def nullifier(name, is_entry):
    raw = h("entry nullifier" if is_entry else "nullifier", name)
    return bytes([raw[0], name[1], *raw[2:31], 0])


def even(x):
    return -x % P if x % P % 2 else x % P


def root_of_ratio(u, v):
    """Whether u/v is a square, and the even root of it or else of i times it."""
    r = u * v**3 * pow(u * v**7, (P - 5) // 8, P) % P
    square = v * r * r % P
    return square in (u % P, -u % P), even(r * I if square in (-u % P, -u * I % P) else r)


def decode(raw):
    s = number(raw)
    u1, u2 = 1 - s * s, 1 + s * s
    v = (-D * u1 * u1 - u2 * u2) % P
    is_square, r = root_of_ratio(1, v * u2 * u2 % P)
    x, y = even(2 * s * r * u2), u1 * r * r * u2 * v % P
    return s < P and s % 2 == 0 and is_square and x * y % P % 2 == 0 and y and (x, y, 1, x * y % P)


def encode(point):
    x, y, z, t = point
    u1, u2 = (z + y) * (z - y) % P, x * y % P
    r = root_of_ratio(1, u1 * u2 * u2 % P)[1]
    inverse, scale = r * u1 * r * u2 * t % P, r * u2
    if t * inverse % P % 2:
        x, y, scale = y * I, x * I, r * u1 * root_of_ratio(1, -1 - D)[1]
    return even(scale * (z - (-y if x * inverse % P % 2 else y))).to_bytes(32, "little")


def add(p, q):
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % P, (p[1] + p[0]) * (q[1] + q[0]) % P
    c, d = 2 * D * p[3] * q[3] % P, 2 * p[2] * q[2] % P
    return (b - a) * (d - c) % P, (d + c) * (b + a) % P, (d - c) * (d + c) % P, (b - a) * (b + a) % P


def total(*terms):
    """The sum of each scalar times its point."""
    result, terms = (0, 1, 1, 0), [(scalar % ORDER, point) for scalar, point in terms]
    for bit in range(252, -1, -1):
        result = functools.reduce(add, (p for s, p in terms if s >> bit & 1), add(result, result))
    return result


def mapped(raw):
    t = number(raw) % 2**255
    r = I * t * t % P
    v = (-1 - r * D) * (r + D) % P
    is_square, s = root_of_ratio((r + 1) * (1 - D * D) % P, v)
    s, c = (s, -1) if is_square else (-even(s * t), r)
    w0, w1 = 2 * s * v, (c * (r - 1) * (D - 1) ** 2 - v) * -root_of_ratio(-1 - D, 1)[1]
    w2, w3 = 1 - s * s, 1 + s * s
    return w0 * w3 % P, w2 * w1 % P, w1 * w3 % P, w0 * w2 % P


@functools.cache
def generator(index):
    if index == BASE:
        return decode(bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76"))
    raw = h("generator", bytes([index]))
    return add(mapped(raw[:32]), mapped(raw[32:]))


def is_signed(ticket, key, keys_id):
    """Whether the receipt of a ticket that sends nothing shows that `key` made its note."""
    state, (point, e, c, z) = ticket.state, struct.unpack("32s" * 4, ticket.signature)
    offset = number(h("offset", ticket.nullifier, state, b"\0")) % ORDER
    added = struct.pack("<Q", ticket.refund), struct.pack("<I", ticket.epoch)
    message = h("message", keys_id, b"\0", state, offset.to_bytes(32, "little"), *added)[:32]
    if not (decode(point) and decode(state)):
        return False
    parts = zip(
        (1, offset, ticket.refund, ticket.epoch), map(generator, (UNIT, KEY, AMOUNT, EPOCH)), strict=True
    )
    minus_cm = [(-number(c) * scalar, it) for scalar, it in itertools.chain([(1, decode(state))], parts)]
    first = total((number(z) + number(c) * number(e), decode(point)), *minus_cm)
    second = total((number(z), generator(BASE)), (-number(c), decode(key)))
    return number(h("receipt", message, e, point + encode(first) + encode(second))) % ORDER == number(c)
