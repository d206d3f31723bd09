"""How busy the machine is."""

import collections
import contextlib
import os
import pathlib
import typing

WINDOW_SECONDS = 1
# With tasks waiting for a tenth of the time, a sync took 1 ms. With nine tenths it took 70 to 100.
MOST_DISK_WAITS = 0.4


class Sample(typing.NamedTuple):
    at: float
    ticks: dict[int, tuple[int, int]]
    disk_waits: float


class Gauge:
    def __init__(self) -> None:
        self.samples: collections.deque[Sample] = collections.deque()

    def busy(self, now: float) -> dict[int, float]:
        """The part of each core's last second that a timed job could not have had. Nice work gives way.

        All of it counts while the disk is saturated.
        """
        self.samples.append(Sample(now, ticks(), disk_waits()))
        while len(self.samples) > 2 and self.samples[1].at < now - WINDOW_SECONDS:
            self.samples.popleft()
        before, after = self.samples[0], self.samples[-1]
        if after.disk_waits - before.disk_waits > MOST_DISK_WAITS * (after.at - before.at):
            return dict.fromkeys(after.ticks, 1)
        return {
            core: (taken - before.ticks[core][0]) / max(1, whole - before.ticks[core][1])
            for core, (taken, whole) in after.ticks.items()
        }


def ticks() -> dict[int, tuple[int, int]]:
    """Each core's time that was taken, and all of its time."""
    found = {}
    for name, *counts in map(str.split, pathlib.Path("/proc/stat").read_text().splitlines()):
        if name.startswith("cpu") and name != "cpu":
            user, nice, system, idle, waiting, interrupts, soft, stolen = map(int, counts[:8])
            taken = user + system + interrupts + soft + stolen
            found[int(name[3:])] = taken, taken + nice + idle + waiting
    return found


def is_crowded() -> bool:
    """Whether memory or process ids are running out. A cluster takes 700 MB and 200 threads."""
    rows = map(str.split, pathlib.Path("/proc/meminfo").read_text().splitlines())
    memory = {row[0]: int(row[1]) for row in rows}
    threads = int(pathlib.Path("/proc/loadavg").read_text().split()[3].split("/")[1])
    most_threads = int(pathlib.Path("/proc/sys/kernel/pid_max").read_text())
    return memory["MemAvailable:"] < memory["MemTotal:"] / 4 or threads > most_threads / 2


def memory_for_files(cores: int) -> str | None:
    """A directory in memory with room for all the clusters that run at once, where programs may be run."""
    with contextlib.suppress(OSError):
        room = os.statvfs("/dev/shm")
        if room.f_bavail * room.f_frsize >= cores << 29 and not room.f_flag & (os.ST_NOEXEC | os.ST_RDONLY):
            return "/dev/shm"
    return None


def disk_waits() -> float:
    """The seconds so far in which some task has waited for a disk, if the kernel counts them."""
    with contextlib.suppress(OSError):
        return int(pathlib.Path("/proc/pressure/io").read_text().split("total=")[1].split()[0]) / 1e6
    return 0


def lacking_arithmetic() -> list[str]:
    flags = pathlib.Path("/proc/cpuinfo").read_text().split()
    return [it for it in ("avx2", "avx512ifma") if it not in flags]
