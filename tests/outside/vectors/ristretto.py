"""Ristretto255, as in RFC 9496. Nothing here runs in constant time."""

from dataclasses import dataclass

from formats import little, number

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, PRIME) % PRIME
ROOT_OF_MINUS_ONE = pow(2, (PRIME - 1) // 4, PRIME)


def _is_negative(value: int) -> bool:
    return value % PRIME % 2 == 1


def _absolute(value: int) -> int:
    return (-value if _is_negative(value) else value) % PRIME


def _root_of_ratio(u: int, v: int) -> tuple[bool, int]:
    root = u * v**3 * pow(u * v**7, (PRIME - 5) // 8, PRIME) % PRIME
    check = v * root * root % PRIME
    if check in (-u % PRIME, -u * ROOT_OF_MINUS_ONE % PRIME):
        root *= ROOT_OF_MINUS_ONE
    return check in (u % PRIME, -u % PRIME), _absolute(root)


@dataclass(frozen=True, eq=False)
class Point:
    """In extended coordinates."""

    x: int = 0
    y: int = 1
    z: int = 1
    t: int = 0

    def __add__(self, other: "Point") -> "Point":
        a, b = (self.y - self.x) * (other.y - other.x), (self.y + self.x) * (other.y + other.x)
        c, d = 2 * D * self.t * other.t % PRIME, 2 * self.z * other.z
        e, f, g, h = b - a, d - c, d + c, b + a
        return Point(e * f % PRIME, g * h % PRIME, f * g % PRIME, e * h % PRIME)

    def __sub__(self, other: "Point") -> "Point":
        return self + Point(-other.x, other.y, other.z, -other.t)

    def __rmul__(self, scalar: int) -> "Point":
        total = Point()
        for bit in f"{scalar % ORDER:b}":
            total += total
            if bit == "1":
                total += self
        return total

    def __truediv__(self, scalar: int) -> "Point":
        return pow(scalar, -1, ORDER) * self

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Point) and bytes(self) == bytes(other)

    def __bytes__(self) -> bytes:
        x, y = self.x, self.y
        u1, u2 = (self.z + y) * (self.z - y) % PRIME, x * y % PRIME
        _, inverse = _root_of_ratio(1, u1 * u2 * u2 % PRIME)
        first, factor = inverse * u1, inverse * u2
        over_z = first * factor * self.t
        if _is_negative(self.t * over_z):
            x, y = y * ROOT_OF_MINUS_ONE, x * ROOT_OF_MINUS_ONE
            factor = first * _root_of_ratio(1, -1 - D)[1]
        return little(_absolute(factor * (self.z - (-y if _is_negative(x * over_z) else y))), 32)


def decode(data: bytes) -> Point:
    s = number(data)
    u1, u2 = 1 - s * s, 1 + s * s
    v = (-D * u1 * u1 - u2 * u2) % PRIME
    is_square, inverse = _root_of_ratio(1, v * u2 * u2 % PRIME)
    x, y = _absolute(2 * s * inverse * u2), u1 * inverse * inverse * u2 * v % PRIME
    if s >= PRIME or s % 2 or not is_square or _is_negative(x * y) or y == 0:
        raise ValueError("not a point of the group")
    return Point(x, y, 1, x * y % PRIME)


def _map(data: bytes) -> Point:
    t = number(data) % 2**255
    r = ROOT_OF_MINUS_ONE * t * t % PRIME
    u, v = (r + 1) * (1 - D * D) % PRIME, (-1 - r * D) * (r + D) % PRIME
    is_square, s = _root_of_ratio(u, v)
    s, c = (s, -1) if is_square else (-_absolute(s * t), r)
    # The RFC's constant is the odd one of the two roots.
    w1 = (c * (r - 1) * (D - 1) ** 2 - v) * -_root_of_ratio(-D - 1, 1)[1]
    w0, w2, w3 = 2 * s * v, 1 - s * s, 1 + s * s
    return Point(w0 * w3 % PRIME, w2 * w1 % PRIME, w1 * w3 % PRIME, w0 * w2 % PRIME)


def from_uniform(data: bytes) -> Point:
    return _map(data[:32]) + _map(data[32:])


G = decode(bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76"))
