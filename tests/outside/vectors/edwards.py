"""The two signature schemes: Schnorr on Jubjub for refunds, and Ed25519 (RFC 8032) for heads.

Nothing here runs in constant time. It is for checking vectors only.
"""

import hashlib
import hmac
from dataclasses import dataclass

from credit import KEY_TAG
from formats import Refund, little, number
from poseidon import P, poseidon

Point = tuple[int, int]
IDENTITY: Point = (0, 1)


@dataclass(frozen=True)
class Curve:
    """-u² + v² = 1 + d u² v² modulo `prime`, with a generator of prime order."""

    prime: int
    d: int
    order: int
    generator: Point

    def add(self, a: Point, b: Point) -> Point:
        cross = self.d * a[0] * b[0] * a[1] * b[1]
        u = (a[0] * b[1] + a[1] * b[0]) * pow(1 + cross, -1, self.prime)
        v = (a[1] * b[1] + a[0] * b[0]) * pow(1 - cross, -1, self.prime)
        return u % self.prime, v % self.prime

    def times(self, scalar: int, point: Point | None = None) -> Point:
        total = IDENTITY
        for bit in f"{scalar % self.order:b}":
            total = self.add(total, total)
            if bit == "1":
                total = self.add(total, point or self.generator)
        return total


JUBJUB = Curve(
    prime=P,
    d=-10240 * pow(10241, -1, P) % P,
    order=0x0E7DB4EA6533AFA906673B0101343B00A6682093CCC81082D0970E5ED6F72CB7,
    generator=(
        0x3EA5C4673A121CA35ED37EE3B172F5EE04315C657FBE375F512DFEA318D56FE5,
        0x57137B83EA6EDB4F78F7D30D3F616CB3B9AA6E8E40808413C10CEA38D50C55CB,
    ),
)

_Q = 2**255 - 19
ED25519 = Curve(
    prime=_Q,
    d=-121665 * pow(121666, -1, _Q) % _Q,
    order=2**252 + 27742317777372353535851937790883648493,
    generator=(0x216936D3CD6E53FEC0A4E231FDD6DC5C692CC7609525A7B2C9562D608F25D51A, 4 * pow(5, -1, _Q) % _Q),
)


def encode(point: Point) -> bytes:
    return little(point[1] | (point[0] & 1) << 255, 32)


def _mac(seed: bytes, message: bytes) -> int:
    return number(hmac.digest(seed, message, "sha512")) % JUBJUB.order


def _refund_secret(seed: bytes) -> int:
    return _mac(seed, b"quietmeter refund key")


def refund_key(seed: bytes) -> Point:
    return JUBJUB.times(_refund_secret(seed))


def _challenge(key: Point, nonce_u: int, refund: Refund) -> int:
    packed = refund.salt + (refund.amount << 64) + (refund.epoch << 120)
    return poseidon(poseidon(KEY_TAG, *key), nonce_u, refund.nullifier, refund.state, packed) % 2**128


def sign_refund(seed: bytes, deployment_id: bytes, refund: Refund) -> bytes:
    k = _mac(seed, b"quietmeter refund nonce" + deployment_id + refund.encode())
    nonce_u = JUBJUB.times(k)[0]
    z = (k + _challenge(refund_key(seed), nonce_u, refund) * _refund_secret(seed)) % JUBJUB.order
    return little(nonce_u, 32) + little(z, 32)


def verify_refund(key: Point, refund: Refund, signature: bytes) -> bool:
    nonce_u, z = number(signature[:32]), number(signature[32:])
    if nonce_u >= P or z >= JUBJUB.order:
        return False
    nonce = JUBJUB.add(JUBJUB.times(z), JUBJUB.times(-_challenge(key, nonce_u, refund), key))
    return nonce != IDENTITY and nonce[0] == nonce_u


def _expand(seed: bytes) -> tuple[int, bytes]:
    digest = hashlib.sha512(seed).digest()
    return number(digest[:32]) & (2**254 - 8) | 2**254, digest[32:]


def head_key(seed: bytes) -> bytes:
    return encode(ED25519.times(_expand(seed)[0]))


def sign_head(seed: bytes, deployment_id: bytes, head: bytes) -> bytes:
    return sign(seed, b"quietmeter head" + deployment_id + head)


def sign(seed: bytes, message: bytes) -> bytes:
    """Ed25519, as in RFC 8032."""
    secret, prefix = _expand(seed)
    k = number(hashlib.sha512(prefix + message).digest())
    nonce = encode(ED25519.times(k))
    e = number(hashlib.sha512(nonce + head_key(seed) + message).digest())
    return nonce + little((k + e * secret) % ED25519.order, 32)
