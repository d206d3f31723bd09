"""How busy the machine is."""

import collections
import pathlib

WINDOW_SECONDS = 1


class Gauge:
    def __init__(self) -> None:
        self.samples: collections.deque[tuple[float, dict[int, tuple[int, int]]]] = collections.deque()

    def busy(self, now: float) -> dict[int, float]:
        """The part of each core's last second that a timed job could not have had. Nice work gives way."""
        self.samples.append((now, ticks()))
        while len(self.samples) > 2 and self.samples[1][0] < now - WINDOW_SECONDS:
            self.samples.popleft()
        before, after = self.samples[0][1], self.samples[-1][1]
        return {
            core: (taken - before[core][0]) / max(1, whole - before[core][1])
            for core, (taken, whole) in after.items()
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


def lacking_arithmetic() -> list[str]:
    flags = pathlib.Path("/proc/cpuinfo").read_text().split()
    return [it for it in ("avx2", "avx512ifma") if it not in flags]
