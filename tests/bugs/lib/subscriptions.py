"""Both ends of subscriptions whose node sends logs when a script says so."""

import queue
import socket
from collections.abc import Iterator
from typing import Any

from lib import older_mcp, socket_ends
from lib.connectors_shop import Shop
from lib.known_common import control
from lib.rig import Wallet

PRICE = 1_000_000
PRICES = """
[[routes]]
path = "/"
api = "json-rpc"
methods = { "*" = "$0" }
notification_price = "$0.001"
"""
SHARED_PRICES = older_mcp.PRICES + PRICES
INSTALMENT = 1000
orders: queue.Queue[queue.Queue[tuple[int, int]]] = queue.Queue()


class Node(socket_ends.Talking):
    def talk(self, peer: socket_ends.Socket) -> None:
        wishes: queue.Queue[tuple[int, int]] = queue.Queue()
        orders.put(wishes)
        peer.send({"jsonrpc": "2.0", "id": peer.receive()["id"], "result": "0x1"})
        count, size = wishes.get()
        for index in range(count):
            params = {"subscription": "0x1", "result": {"logIndex": index, "data": "0" * size}}
            peer.send({"jsonrpc": "2.0", "method": "eth_subscription", "params": params})
        peer.receive()


class SharedServer(Node, older_mcp.Server):
    """It also speaks MCP's older transport."""

    def do_GET(self) -> None:
        if self.path == "/sse":
            self.server.stream_port = self.client_address[1]
        super().do_GET()


class Subscription:
    def __init__(self, proxy: str, patience: float = 60) -> None:
        self.app = socket_ends.dial(proxy, "/", patience)
        self.app.send({"jsonrpc": "2.0", "id": 1, "method": "eth_subscribe", "params": ["logs"]})
        control("result" in self.app.receive(), "no subscription began")
        self.wishes = orders.get()

    def emit(self, count: int, size: int = 0) -> None:
        self.wishes.put((count, size))

    def read(self, wanted: int) -> int:
        """How many logs come, in their order, of the first `wanted`. The app then leaves."""
        count = 0
        while count < wanted and (log := self.app.receive()):
            control(log["params"]["result"]["logIndex"] == count, f"log {count} was skipped")
            count += 1
        self.app.link.shutdown(socket.SHUT_RDWR)
        return count


def sessions_at_one_gateway(
    shop: Shop, wallet: Wallet, patience: float = 60
) -> tuple[dict[str, Any], Subscription, str, Iterator[str]]:
    """That gateway, a subscription, and an MCP session's endpoint and events."""
    logs = Subscription(wallet.proxy, patience)
    gateway = socket_ends.gateway_at(shop, shop.backend.session_port)
    while True:
        endpoint, events = older_mcp.session(wallet, patience)
        if socket_ends.gateway_at(shop, shop.backend.stream_port) == gateway:
            return gateway, logs, endpoint, events
