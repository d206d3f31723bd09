"""With this imported, a set-up step that fails ends the script with status 2, and not with the status of
the bug.
"""

import os
import sys
import traceback

from lib import rig


def control(ok, why):
    if not ok:
        print(f"SET-UP FAILED: {why}")
        sys.exit(2)


def crashed(*cause):
    traceback.print_exception(*cause)
    print(f"SET-UP FAILED: {cause[1]!r}", flush=True)
    os._exit(2)


rig.give_up, sys.excepthook = lambda why: control(False, why), crashed
