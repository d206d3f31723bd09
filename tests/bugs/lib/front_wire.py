"""Bare HTTP/2 frames and sealed requests (docs/spec/calls.md), with the standard library alone."""

import hashlib
import hmac
import os
import socket
import struct
import urllib.parse
import urllib.request

DATA, HEADERS, RESET, SETTINGS, PING, GOAWAY, WINDOW, CONTINUATION = 0, 1, 3, 4, 6, 7, 8, 9
SEALED = "/quietmeter/v1/sealed"


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def block(fields):
    out = bytearray()
    for pair in fields:
        out.append(0)
        for text in pair:
            text = text.encode() if isinstance(text, str) else text
            out.append(min(len(text), 127))
            if len(text) >= 127:
                rest = len(text) - 127
                while rest >= 128:
                    out.append(rest & 127 | 128)
                    rest >>= 7
                out.append(rest)
            out += text
    return bytes(out)


def head(method, path, *more):
    return block([(":method", method), (":scheme", "http"), (":authority", "x"), (":path", path), *more])


def sealed_head(sector=None):
    return head(
        "POST",
        SEALED + ("" if sector is None else f"/{sector:02}"),
        ("content-type", "message/ohttp-chunked-req"),
    )


def address(url):
    parts = urllib.parse.urlsplit(url)
    return parts.hostname, parts.port


class Link:
    """One HTTP/2 connection. `window` is what the server may send on each stream."""

    def __init__(self, url, window=1 << 20, source=None):
        self.socket = socket.create_connection(address(url), 30, source and (source, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.unread, self.newest = bytearray(), -1
        self.send(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + frame(SETTINGS, 0, 0, struct.pack(">HI", 4, window))
            + frame(WINDOW, 0, 0, struct.pack(">I", (1 << 31) - 65536))
        )

    def send(self, data):
        self.socket.sendall(data)

    def request(self, fields, body=b"", ends=True):
        """The frames of the next request."""
        self.newest += 2
        out = [frame(HEADERS, 4 | (ends and not body), self.newest, fields)]
        for at in range(0, len(body), 16384):
            out.append(frame(DATA, int(ends and at + 16384 >= len(body)), self.newest, body[at : at + 16384]))
        return b"".join(out)

    def frames(self, wait=0.0):
        """Those that have arrived, as (kind, flags, stream, payload). It answers pings."""
        self.socket.settimeout(wait)
        try:
            data = self.socket.recv(1 << 20)
            if not data:
                raise ConnectionError("closed")
            self.unread += data
        except (BlockingIOError, TimeoutError):
            pass
        self.socket.settimeout(30)
        found, at, unread = [], 0, self.unread
        while len(unread) - at >= 9 and len(unread) - at >= 9 + (
            length := int.from_bytes(unread[at : at + 3], "big")
        ):
            found.append(
                (
                    unread[at + 3],
                    unread[at + 4],
                    int.from_bytes(unread[at + 5 : at + 9], "big"),
                    bytes(unread[at + 9 : at + 9 + length]),
                )
            )
            at += 9 + length
        del unread[:at]
        for kind, flags, _, payload in found:
            if kind in (PING, SETTINGS) and not flags & 1:
                self.send(frame(kind, 1, 0, payload if kind == PING else b""))
        return found


def get(url):
    return urllib.request.urlopen(url, timeout=10).read()


def metrics(node):
    lines = (
        line.rsplit(" ", 1)
        for line in get(node["admin_url"] + "/metrics").decode().splitlines()
        if line and line[0] != "#"
    )
    return {name.removeprefix(f"quietmeter_{node['role']}_"): float(value) for name, value in lines}


def resident(pid):
    """MiB."""
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmRSS")) // 1024


Q = 3329
ZETAS = [pow(17, int(f"{i:07b}"[::-1], 2), Q) for i in range(128)]


def _ntt(f):
    f, k, size = list(f), 1, 128
    while size >= 2:
        for start in range(0, 256, 2 * size):
            for j in range(start, start + size):
                t = ZETAS[k] * f[j + size]
                f[j], f[j + size] = (f[j] + t) % Q, (f[j] - t) % Q
            k += 1
        size //= 2
    return f


def _unntt(f):
    f, k, size = list(f), 127, 2
    while size <= 128:
        for start in range(0, 256, 2 * size):
            for j in range(start, start + size):
                f[j], f[j + size] = (f[j] + f[j + size]) % Q, ZETAS[k] * (f[j + size] - f[j]) % Q
            k -= 1
        size *= 2
    return [x * 3303 % Q for x in f]


def _dot(left, right):
    out = [0] * 256
    for f, g in zip(left, right, strict=False):
        for i in range(128):
            a, b, c, d = f[2 * i], f[2 * i + 1], g[2 * i], g[2 * i + 1]
            out[2 * i] += a * c + b * d * ZETAS[i] ** 2 * 17
            out[2 * i + 1] += a * d + b * c
    return [x % Q for x in out]


def _unpack(data, bits):
    number = int.from_bytes(data, "little")
    return [number >> at & (1 << bits) - 1 for at in range(0, 8 * len(data), bits)]


def _pack(f, bits):
    return sum(
        (((x % Q << bits) + Q // 2) // Q & (1 << bits) - 1) << bits * i for i, x in enumerate(f)
    ).to_bytes(32 * bits, "little")


def _ml_kem(key):
    message = os.urandom(32)
    both = hashlib.sha3_512(message + hashlib.sha3_256(key).digest()).digest()

    def noise(n):
        bits = _unpack(hashlib.shake_256(both[32:] + bytes([n])).digest(128), 4)
        return [(x & 1) + (x >> 1 & 1) - (x >> 2 & 1) - (x >> 3) for x in bits]

    def matrix(i, j):
        return [x for x in _unpack(hashlib.shake_128(key[1152:] + bytes([i, j])).digest(840), 12) if x < Q][
            :256
        ]

    y = [_ntt(noise(n)) for n in range(3)]
    u = [
        [a + b for a, b in zip(_unntt(_dot([matrix(i, j) for j in range(3)], y)), noise(3 + i), strict=False)]
        for i in range(3)
    ]
    t = [_unpack(key[384 * i : 384 * i + 384], 12) for i in range(3)]
    v = [a + b + 1665 * m for a, b, m in zip(_unntt(_dot(t, y)), noise(6), _unpack(message, 1), strict=False)]
    return b"".join(_pack(f, 10) for f in u) + _pack(v, 4), both[:32]


def _x25519(secret, point):
    p, k, x1 = (
        2**255 - 19,
        int.from_bytes(secret, "little") & 2**254 - 8 | 2**254,
        int.from_bytes(point, "little"),
    )
    x2, z2, x3, z3 = 1, 0, x1, 1
    for at in range(254, -1, -1):
        if k >> at & 1:
            x2, z2, x3, z3 = x3, z3, x2, z2
        a, b, c, d = x2 + z2, x2 - z2, x3 + z3, x3 - z3
        e = a * a - b * b
        x2, z2, x3, z3 = (
            a * a * b * b % p,
            e * (a * a + 121665 * e) % p,
            (d * a + c * b) ** 2 % p,
            x1 * (d * a - c * b) ** 2 % p,
        )
        if k >> at & 1:
            x2, z2, x3, z3 = x3, z3, x2, z2
    return (x2 * pow(z2, p - 2, p) % p).to_bytes(32, "little")


def _twice(x):
    return x << 1 ^ (0x11B if x & 128 else 0)


def _box():
    powers = [1]
    for _ in range(254):
        powers.append(powers[-1] ^ _twice(powers[-1]))
    box = [0x63] * 256
    for at, x in enumerate(powers):
        y = powers[-at]
        y ^= y << 1 ^ y << 2 ^ y << 3 ^ y << 4
        box[x] = (y ^ y >> 8 ^ 0x63) & 255
    return box


BOX = _box()


def _aes(key):
    keys, constant = list(key), 1
    while len(keys) < 176:
        word = keys[-4:]
        if len(keys) % 16 == 0:
            word, constant = (
                [BOX[word[1]] ^ constant, BOX[word[2]], BOX[word[3]], BOX[word[0]]],
                _twice(constant),
            )
        for x in word:
            keys.append(keys[-16] ^ x)

    def encrypt(text):
        s = [a ^ b for a, b in zip(text, keys, strict=False)]
        for turn in range(1, 11):
            s = [BOX[s[(i + 4 * (i % 4)) % 16]] for i in range(16)]
            if turn < 10:
                s = [
                    s[c + r] ^ s[c] ^ s[c + 1] ^ s[c + 2] ^ s[c + 3] ^ _twice(s[c + r] ^ s[c + (r + 1) % 4])
                    for c in (0, 4, 8, 12)
                    for r in range(4)
                ]
            s = [a ^ b for a, b in zip(s, keys[16 * turn :], strict=False)]
        return bytes(s)

    return encrypt


def _gcm(key, nonce, label, text):
    aes = _aes(key)
    pad = b"".join(aes(nonce + struct.pack(">I", n + 2)) for n in range(len(text) // 16 + 1))
    sealed, h, tag = (
        bytes(a ^ b for a, b in zip(text, pad, strict=False)),
        int.from_bytes(aes(bytes(16)), "big"),
        0,
    )
    data = (
        label
        + bytes(-len(label) % 16)
        + sealed
        + bytes(-len(sealed) % 16)
        + struct.pack(">QQ", 8 * len(label), 8 * len(sealed))
    )
    for at in range(0, len(data), 16):
        x, v, tag = tag ^ int.from_bytes(data[at : at + 16], "big"), h, 0
        for bit in range(127, -1, -1):
            tag ^= v if x >> bit & 1 else 0
            v = v >> 1 ^ (0xE1 << 120 if v & 1 else 0)
    return sealed + (tag ^ int.from_bytes(aes(nonce + b"\0\0\0\1"), "big")).to_bytes(16, "big")


def string(text):
    text = text.encode() if isinstance(text, str) else text
    return (
        bytes([len(text)])
        if len(text) < 64
        else struct.pack(">H", len(text) | 0x4000)
        if len(text) < 16384
        else struct.pack(">I", len(text) | 1 << 31)
    ) + text


class Sealer:
    """Seals requests to the key that `url` publishes."""

    def __init__(self, url):
        config = get(url + "/.well-known/ohttp-gateway")[2:]
        self.header, public = config[:3] + b"\0\1\0\1", config[3:1219]
        lattice, first = _ml_kem(public[:1184])
        secret = os.urandom(32)
        point = _x25519(secret, b"\x09" + bytes(31))
        self.encapsulated = lattice + point
        shared = hashlib.sha3_256(
            first + _x25519(secret, public[1184:]) + point + public[1184:] + b"\\.//^\\"
        ).digest()
        suite = b"HPKE-v1HPKE" + self.header[1:]

        def mac(key, text):
            return hmac.digest(key, text, "sha256")

        context = (
            b"\0"
            + mac(b"", suite + b"psk_id_hash")
            + mac(b"", suite + b"info_hashmessage/bhttp chunked request\0" + self.header)
        )

        def expand(label, size):
            return mac(mac(shared, suite + b"secret"), bytes([0, size]) + suite + label + context + b"\1")[
                :size
            ]

        self.key, self.nonce = expand(b"key", 16), expand(b"base_nonce", 12)

    def seal_text(self, text):
        return self.header + self.encapsulated + b"\0" + _gcm(self.key, self.nonce, b"final", text)

    def seal(self, method, target, headers=(), body=b""):
        fields = b"".join(string(name) + string(value) for name, value in headers)
        return self.seal_text(
            b"\2"
            + b"".join(map(string, [method, "https", "x", target]))
            + fields
            + b"\0"
            + (string(body) if body else b"")
            + b"\0\0"
        )
