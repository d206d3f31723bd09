"""What the queue holds."""

import dataclasses
import enum
import pathlib
import typing
from collections.abc import Callable, Sequence

LOGS = pathlib.Path("target/logs")
USUAL_CORES = 32


class Kind(enum.Enum):
    """How a job shares the machine."""

    BUILD = "It starts as soon as it can, on every core, and gives way to timed jobs."
    PURE = "It only computes, so it gets the time that all others leave."
    TIMED = "It has deadlines, so some cores are always kept idle for it."
    HEAVY = "It makes load and judges by it, so it gets cores of its own."


class Cost(typing.NamedTuple):
    """In seconds."""

    wall: float
    cpu: float


class Verdict(typing.NamedTuple):
    has_passed: bool
    remark: str = ""


def by_status(status: int, _output: str) -> Verdict:
    return Verdict(True) if status == 0 else Verdict(False, f"exited with {status}")


@dataclasses.dataclass(eq=False)
class Job:
    name: str
    argv: Sequence[str]
    kind: Kind
    # The names of the jobs that must have passed before it starts.
    needs: Sequence[str] = ()
    # It only ends a hang.
    most_seconds: float = 3600
    # The least room that it is given, whatever it uses on average.
    least_cores: float = 0
    directory: pathlib.Path = pathlib.Path()
    # Whether its clusters take the keys that the run shares, and keep their files beside those.
    shares_keys: bool = False
    judge: Callable[[int, str], Verdict] = by_status
    # The jobs that are known only once it has passed, given its output.
    brings: Callable[[str], list["Job"]] = lambda _: []

    def limit(self, cores: int) -> float:
        """A pure job may stand still until all others have ended, which takes hours on a few cores."""
        return self.most_seconds * max(1, USUAL_CORES / cores if self.kind == Kind.PURE else 1)

    @property
    def log(self) -> pathlib.Path:
        return LOGS / f"{self.name.replace('::', '/')}.log"
