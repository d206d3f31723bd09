"""Wire formats, the deployment id and the request digest."""

import base64
import hashlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

VERSION = b"\x01"
SPEND_VERSION = b"\x02"
DIGEST_PARTS = ("method", "target", "content-type", "anthropic-version", "anthropic-beta", "body")
BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
BECH32_GENERATOR = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
BECH32M_CONSTANT = 0x2BC830A3


def little(value: int, length: int) -> bytes:
    return value.to_bytes(length, "little")


def number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def _fields(values: Iterable[int], lengths: Iterable[int]) -> bytes:
    return b"".join(little(value, length) for value, length in zip(values, lengths, strict=True))


def _counted(items: Sequence[int], length: int) -> bytes:
    return little(len(items), 8) + b"".join(little(item, length) for item in items)


def base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def from_base64url(text: str) -> bytes:
    return base64.urlsafe_b64decode(text + "=" * (-len(text) % 4))


@dataclass(frozen=True)
class Refund:
    nullifier: int
    salt: int
    state: int
    amount: int
    epoch: int

    def encode(self) -> bytes:
        return _fields((self.nullifier, self.salt, self.state, self.amount, self.epoch), (32, 8, 32, 8, 4))

    def ticket(self, signature: bytes) -> str:
        return base64url(VERSION + self.encode() + signature)


@dataclass(frozen=True)
class Spend:
    height: int
    epoch: int
    floor: int
    nullifier: int
    salt: int
    state: int
    reserve: int
    proof: bytes

    @staticmethod
    def parse(authorization: str) -> "Spend":
        data = from_base64url(authorization.removeprefix("Quietmeter "))
        if len(data) != 481 or data[:1] != SPEND_VERSION:
            raise ValueError("not a spend of version 2")
        return Spend(
            height=number(data[1:9]),
            epoch=number(data[9:13]),
            floor=number(data[13:17]),
            nullifier=number(data[17:49]),
            salt=number(data[49:57]),
            state=number(data[57:89]),
            reserve=number(data[89:97]),
            proof=data[97:],
        )

    def public_inputs(self, root: int, digest: int) -> list[int]:
        return [root, self.epoch, self.floor, self.nullifier, self.salt, self.state, self.reserve, digest]


def unsigned_head(
    height: int, root: int, size: int, epoch: int, checkpoint: int, generation: int = 0
) -> bytes:
    version = b"\x02" if generation else VERSION
    return version + _fields((height, root, size, generation, epoch, checkpoint), (8, 32, 4, 4, 4, 8))


def deployment_id(deployment: Mapping[str, Any]) -> bytes:
    parts = [
        b"quietmeter deployment",
        little(deployment["version"], 1),
        bytes.fromhex(deployment["refund_key"]),
        bytes.fromhex(deployment["head_key"]),
        _counted(bytes.fromhex(deployment["verifying_key"]), 1),
        bytes.fromhex(deployment["proving_key_sha256"]),
        _counted(deployment["reserve_tiers"], 8),
        _counted(deployment["lookbacks"], 4),
        little(deployment["epoch_ms"], 8),
    ]
    return hashlib.sha256(b"".join(parts)).digest()


def request_digest(deployment: bytes, request: Mapping[str, str]) -> int:
    parts = b"".join(_counted(request.get(name, "").encode(), 1) for name in DIGEST_PARTS)
    return number(hashlib.sha256(b"quietmeter request" + deployment + parts).digest()[:-1])


def _bech32m(prefix: str, data: bytes) -> str:
    """As in BIP 350."""
    bits = "".join(f"{byte:08b}" for byte in data)
    groups = [int(bits[i : i + 5].ljust(5, "0"), 2) for i in range(0, len(bits), 5)]
    check = 1
    for group in [*(ord(c) >> 5 for c in prefix), 0, *(ord(c) & 31 for c in prefix), *groups, *[0] * 6]:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ group
        for i, term in enumerate(BECH32_GENERATOR):
            check ^= term * (top >> i & 1)
    groups += [(check ^ BECH32M_CONSTANT) >> shift & 31 for shift in range(25, -1, -5)]
    return prefix + "1" + "".join(BECH32_ALPHABET[group] for group in groups)


def deposit_code(deployment: bytes, commitment: int, opened: int) -> str:
    return _bech32m("qm", VERSION + deployment[:4] + _fields((commitment, opened), (32, 4)))
