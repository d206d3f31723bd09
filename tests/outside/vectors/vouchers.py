"""A generation's voucher key, and the vouchers that it signs."""

import hashlib

import edwards
from formats import VERSION, base64url, little


def seed_of(generation_seed: bytes) -> bytes:
    return hashlib.sha256(b"quietmeter voucher key" + generation_seed).digest()


def voucher_id(seed: bytes, nullifier: int) -> bytes:
    return hashlib.sha256(b"quietmeter voucher id" + seed + little(nullifier, 32)).digest()


def content(generation: int, identifier: bytes, amount: int, payee: str) -> bytes:
    return little(generation, 4) + identifier + little(amount, 8) + payee.encode()


def sign(seed: bytes, deployment_id: bytes, unsigned: bytes) -> str:
    signature = edwards.sign(seed, b"quietmeter voucher" + deployment_id + VERSION + unsigned)
    return base64url(VERSION + unsigned + signature)
