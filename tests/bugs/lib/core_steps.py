"""Small steps on a `promises_world` deployment."""

import atexit
import itertools
import json
import os
import pathlib
import shutil
import sys
import tempfile
import time

from lib.known_common import control
from lib.promises_world import DOLLAR, OWN, ask, isolate, now, spend_of, summary
from lib.rig import DATA


def scratch():
    """Enters namespaces of its own, and returns a directory that goes when the script ends. Any exception is a broken set-up."""
    isolate()
    sys.excepthook = lambda *failure: (
        sys.__excepthook__(*failure),
        print("SET-UP FAILED: see above"),
        os._exit(2),
    )
    root = pathlib.Path(tempfile.mkdtemp(dir=DATA))
    atexit.register(shutil.rmtree, root, ignore_errors=True)
    return root


def fund_within(world, wallet, ledgers, seconds):
    """Offers one new code to those ledger nodes in turn, as billing should. Returns how long that took, or None, and each failure."""
    order, began, failures = (
        {"deposits": [{"code": wallet("deposit-code")[1], "nano_dollars": DOLLAR}]},
        now(),
        [],
    )
    for ledger in itertools.cycle(ledgers):
        got, reply = world.billing(ledger, "/v1/deposits", order, patience=max(1, began + seconds - now()))
        if reply:
            control(reply["results"][0]["status"] != "refused", f"the deposit was refused: {reply}")
            return now() - began, failures
        failures.append(json.loads(got["raw"])["error"]["message"] if got["status"] else got["problem"])
        if now() > began + seconds:
            return None, failures
        time.sleep(0.5)


def look_up(world, gateway, header):
    spend = spend_of(header)
    return summary(
        ask(
            world.at(gateway),
            f"{OWN}refunds/{spend.nullifier.hex()}?epoch={spend.epoch}&from={spend.floor}",
            patience=5,
        ),
        None,
    )
