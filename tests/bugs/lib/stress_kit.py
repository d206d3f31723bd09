"""Steps for the cases about scarcity."""

import resource
import signal
import sys
import urllib.error
import urllib.request

from lib.store_faults import end, healthy


class Unfit(Exception):
    """This machine is too slow, or too quick, for a load to show anything. It gives exit status 3."""


def judged(case):
    """Runs `case`, which returns whether the promise held and a line. A set-up that breaks gives exit status 2."""
    try:
        has_held, line = case()
    except Unfit as cause:
        print(f"NOT JUDGED: {cause}")
        sys.exit(3)
    except (SystemExit, Exception) as cause:
        print(f"SET-UP FAILED: {cause!r}")
        sys.exit(2)
    print(f"{'OK' if has_held else 'BUG'}: {line}")
    sys.exit(0 if has_held else 1)


def restart_with(c, node, *prefix):
    """Restarts a node behind a command such as `prlimit`."""
    end(node, signal.SIGTERM)
    node["argv"] = [*prefix, *node["argv"]]
    c.revive(node)
    healthy(c)


def last_words(c, node):
    log = c.root / f"child-{[child.pid for child in c.children].index(node['pid'])}.log"
    return log.read_text().splitlines()[-1].replace(str(c.root), "")[-170:]


def admin(node, path, timeout=3):
    """The status and text of an answer on a node's admin port. The status is None if none comes."""
    try:
        with urllib.request.urlopen(node["admin_url"] + path, timeout=timeout) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, ""
    except OSError:
        return None, ""


def many_files():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
