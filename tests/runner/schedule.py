"""Decides which jobs start, and on which cores. It reads no clock and starts no process.

The longest go first. journal/one-queue-for-every-test.md has the measurements behind the limits.
"""

import dataclasses
from collections.abc import Iterable, Iterator, Mapping

from costs import UNKNOWN
from job import Cost, Job, Kind

HEAVY_CORES = 8
# No timed job starts while this part of the cores is busy.
BUSY_PART = 0.9
# Pure jobs start until all jobs together ask for this part.
WHOLE_PART = 1.3
# Even a cluster that only waits has timers to keep, and files to sync.
LEAST_TIMED_CORES = 0.2
# A job begins by making keys, which the machine's figures show only after a while.
OPENING_SECONDS, OPENING_CORES = 1, 1

Cores = frozenset[int]


@dataclasses.dataclass
class Started:
    cores: Cores
    at: float


class Schedule:
    def __init__(self, cores: Iterable[int], costs: Mapping[str, Cost], most_at_once: int | None) -> None:
        self.cores, self.costs, self.most_at_once = frozenset(cores), costs, most_at_once
        in_order = sorted(self.cores)
        count = max(1, len(in_order) // HEAVY_CORES)
        bounds = [len(in_order) * at // count for at in range(count + 1)]
        self.blocks = [frozenset(in_order[bounds[at] : bounds[at + 1]]) for at in range(count)]
        self.waiting: list[Job] = []
        self.running: dict[Job, Started] = {}
        self.passed: set[str] = set()

    def add(self, jobs: Iterable[Job]) -> None:
        self.waiting = sorted([*self.waiting, *jobs], key=lambda it: -self.costs.get(it.name, UNKNOWN).wall)

    def end(self, job: Job, has_passed: bool) -> None:
        del self.running[job]
        if has_passed:
            self.passed.add(job.name)

    def weight(self, job: Job) -> float:
        """How many cores it counts as."""
        cost = self.costs.get(job.name, UNKNOWN)
        least = LEAST_TIMED_CORES if job.kind == Kind.TIMED else 0.5
        return max(cost.cpu / max(cost.wall, 0.1), job.least_cores, least)

    def kept_for_heavy_jobs(self) -> list[Cores]:
        """At most half of the machine, for as long as it is needed."""
        taken = [started.cores for job, started in self.running.items() if job.kind == Kind.HEAVY]
        wanted = min(len(self.blocks) // 2, len(taken) + sum(it.kind == Kind.HEAVY for it in self.waiting))
        return taken + [it for it in self.blocks if it not in taken][: max(0, wanted - len(taken))]

    def starts(self, now: float, busy: Mapping[int, float], is_crowded: bool) -> Iterator[tuple[Job, Cores]]:
        """`busy` is the part of each core's time that has lately gone to work of ordinary priority."""
        ready = [it for it in self.waiting if self.passed.issuperset(it.needs)]
        kept = self.kept_for_heavy_jobs()
        common = self.cores.difference(*kept)
        in_use = sum(busy[core] for core in common)
        # Once a job has to wait, so do the shorter ones of its kind, which would keep it out for ever.
        full = {Kind.TIMED} if is_crowded and self.count(Kind.TIMED) else set()
        for job in ready:
            if job.kind in full:
                continue
            if job.kind == Kind.BUILD:
                cores = self.cores
            elif (
                self.most_at_once is not None
                and self.count(*Kind) - self.count(Kind.BUILD) >= self.most_at_once
            ):
                cores = Cores()
            elif job.kind == Kind.HEAVY:
                cores = self.free_block(kept)
            elif job.kind == Kind.PURE:
                cores = self.cores if self.has_time_to_spare(job) else Cores()
            else:
                cores = common if self.has_room(job, len(common), in_use, now) else Cores()
            if not cores:
                full.add(job.kind)
                continue
            self.waiting.remove(job)
            self.running[job] = Started(cores, now)
            yield job, cores

    def count(self, *kinds: Kind) -> int:
        return sum(job.kind in kinds for job in self.running)

    def free_block(self, kept: list[Cores]) -> Cores:
        others_wait = any(it.kind != Kind.HEAVY and self.passed.issuperset(it.needs) for it in self.waiting)
        used = Cores().union(
            *(started.cores for job, started in self.running.items() if job.kind != Kind.PURE)
        )
        return next((it for it in (kept if others_wait else self.blocks) if not it & used), Cores())

    def has_time_to_spare(self, job: Job) -> bool:
        """Pure jobs run only while a core is idle, so they may have what heavy jobs leave of theirs too."""
        others = [it for it in self.running if it.kind != Kind.BUILD]
        return not self.count(Kind.PURE) or sum(map(self.weight, [job, *others])) <= WHOLE_PART * len(
            self.cores
        )

    def has_room(self, job: Job, cores: int, in_use: float, now: float) -> bool:
        timed = [it for it in self.running if it.kind == Kind.TIMED]
        opening = sum(now - self.running[it].at < OPENING_SECONDS for it in timed)
        fits = sum(map(self.weight, [job, *timed])) <= cores
        is_calm = in_use + OPENING_CORES * opening <= BUSY_PART * cores
        # Other programs may keep the machine busy for ever.
        is_one_of_few = len(timed) < cores // 2
        return not timed or fits and (is_calm or is_one_of_few)
