"""Databases that earlier releases of the checkout wrote must open whole."""

import shutil
import tempfile
import unittest
from pathlib import Path

from orders import Order, Orders

STORED = [
    Order("a", "qm1paid", "pay-a", "cs_a", "funded", 500, 400, 7, None),
    Order("b", "qm1sent", "pay-b", "cs_b", "sending", 300, 300, None, None),
    Order("c", "qm1late", "pay-c", "cs_c", "returning", 200, 200, None, "expired"),
]
# What 0.3.1 would have left with Stripe for an order that its database lacks.
SEALED = "9ab17eebf2f79aa189d4c46516fa45"


class Released(unittest.TestCase):
    def copy_of(self, release):
        directory = tempfile.mkdtemp()
        self.addCleanup(shutil.rmtree, directory)
        return Path(shutil.copy(Path(__file__).parent / f"fixtures/orders-{release}.db", directory))

    def test_versions_1_and_2_keep_every_order(self):
        for path in map(self.copy_of, ["0.3.0", "0.3.1"]):
            # The first turn upgrades it, and the second reads what that wrote.
            for _ in range(2):
                orders = Orders(path)
                self.assertEqual(orders.funded() + orders.unfinished(), STORED)

    def test_version_2_keeps_the_key_that_recovers_later_orders(self):
        order = Orders(self.copy_of("0.3.1")).recover("d", SEALED)
        self.assertEqual((order.code, order.payment), ("qm1lost", "pay-d"))
