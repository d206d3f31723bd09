"""Process ids of a job's own.

A hundred clusters use most of a machine's 32,768 ids, so one that is freed soon names another job's thread.
A script that watches a node stop would take that for the node, and one that signals it would hit a stranger.
"""

import ctypes
import functools
import os
import subprocess

LIBC = ctypes.CDLL(None, use_errno=True)
NEW_MOUNTS, NEW_IDS = 0x20000, 0x20000000
ALL_PRIVATE = 0x4000 | 0x40000


@functools.cache
def can_be_kept_apart() -> bool:
    """It takes root."""
    try:
        trial = subprocess.run(["unshare", "--pid", "--fork", "--mount-proc", "true"], capture_output=True)
    except OSError:
        return False
    return trial.returncode == 0


def checked(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def fork_apart() -> int:
    """As `os.fork`, but the child is process 1 of a new namespace. It must then call `mount_proc`."""
    with open("/proc/self/ns/pid") as own:
        checked(LIBC.unshare(NEW_IDS))
        if child := os.fork():
            checked(LIBC.setns(own.fileno(), NEW_IDS))
    return child


def mount_proc() -> None:
    """Only this process and its descendants see it."""
    checked(LIBC.unshare(NEW_MOUNTS))
    checked(LIBC.mount(None, b"/", None, ALL_PRIVATE, None))
    checked(LIBC.mount(b"proc", b"/proc", b"proc", 0, None))
