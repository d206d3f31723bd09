"""Both ends of subscriptions whose node sends logs when a script says so."""

import queue
import socket

from lib import socket_ends
from lib.known_common import control

PRICE = 1_000_000
PRICES = """
[[routes]]
path = "/"
api = "json-rpc"
methods = { "*" = "$0" }
notification_price = "$0.001"
"""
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


class Subscription:
    def __init__(self, proxy: str) -> None:
        self.app = socket_ends.dial(proxy, "/")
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
