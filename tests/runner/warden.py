"""Runs a job under a process of its own, which outlives all that the job starts, and counts its CPU time."""

import contextlib
import os
import pathlib
import signal
import subprocess
import traceback
from collections.abc import Collection

import ids
from job import Job, Kind

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
NICENESS = {Kind.BUILD: 10, Kind.PURE: 19}
SECONDS_TO_CLEAN_UP = 60
BROKE, HUNG = 125, 124


def start(job: Job, cores: Collection[int], shared: pathlib.Path) -> int:
    """The id of a child that exits as the job does. SIGTERM makes it stop the job."""
    job.log.parent.mkdir(parents=True, exist_ok=True)
    is_apart = job.kind in (Kind.TIMED, Kind.HEAVY) and ids.can_be_kept_apart()
    with job.log.open("w") as log:
        if warden := ids.fork_apart() if is_apart else os.fork():
            return warden
        status = BROKE
        try:
            for stream in 1, 2:
                os.dup2(log.fileno(), stream)
            if is_apart:
                ids.mount_proc()
            status = watch(job, cores, shared)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(status)


def watch(job: Job, cores: Collection[int], shared: pathlib.Path) -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # A shell starts a command in the background with this ignored, and jobs would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for option, value in (PR_SET_PDEATHSIG, signal.SIGTERM), (PR_SET_CHILD_SUBREAPER, 1):
        ids.LIBC.prctl(option, int(value), 0, 0, 0)
    os.sched_setaffinity(0, cores)
    set_priority(job)
    if job.shares_keys:
        os.environ.update(QUIETMETER_TEST_KEYS=str(shared / "keys"), QUIETMETER_TEST_DATA=str(shared))
    child = subprocess.Popen(job.argv, cwd=job.directory, stdin=subprocess.DEVNULL)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    most_seconds = job.limit(len(cores))
    signal.alarm(int(most_seconds))
    try:
        # Orphans are reaped at once, since a test may wait for one's id to go.
        while (ended := os.wait())[0] != child.pid:
            pass
        status = os.waitstatus_to_exitcode(ended[1])
        return status if status >= 0 else 128 - status
    except KeyboardInterrupt:
        # An interrupt lets a script stop its cluster.
        child.send_signal(signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(SECONDS_TO_CLEAN_UP)
        print(f"\nstopped, by an interrupt or for taking over {most_seconds:.0f} s", flush=True)
        return HUNG
    finally:
        signal.alarm(0)
        end_orphans()


def set_priority(job: Job) -> None:
    os.nice(NICENESS.get(job.kind, 0))
    if job.kind == Kind.PURE:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    # Linux shares the cores out by session. So a job with few threads is not starved by one with many,
    # and one that needs several cores must be given a larger share.
    os.setsid()
    niceness = 19 if job.kind == Kind.PURE else 0 if job.kind == Kind.HEAVY or job.least_cores > 1 else 5
    with contextlib.suppress(OSError):
        pathlib.Path("/proc/self/autogroup").write_text(str(niceness))


def end_orphans() -> None:
    """Whatever the job has left running is this process's child by now, or becomes one as its parent dies."""
    with contextlib.suppress(ChildProcessError):
        while True:
            os.waitpid(-1, os.WNOHANG)
            for orphan in children():
                os.kill(orphan, signal.SIGKILL)
                os.waitpid(orphan, 0)


def children() -> list[int]:
    found = []
    for path in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int((path / "stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                found.append(int(path.name))
    return found
