"""With this imported, a step of the set-up that fails, or an exception, ends the script with status 2."""

import os
import sys
import traceback

from lib import rig


def control(ok, why):
    if not ok:
        print(f"SET-UP FAILED: {why}", flush=True)
        sys.exit(2)


def conclude(ok, right, wrong):
    print(f"OK: {right}" if ok else f"BUG: {wrong}", flush=True)
    sys.exit(0 if ok else 1)


def crashed(*cause):
    traceback.print_exception(*cause)
    print("SET-UP FAILED: the script broke", flush=True)
    os._exit(2)


rig.give_up, sys.excepthook = lambda why: control(False, why), crashed
