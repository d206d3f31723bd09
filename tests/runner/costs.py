"""What each job took in an earlier run."""

import pathlib

from job import LOGS, Cost

KNOWN = pathlib.Path("tests/costs.tsv")
LAST_RUN = LOGS / "costs.tsv"
HEADING = "wall s\tCPU s\tjob"
# A job that is not listed starts early, which costs little if it turns out to be quick.
UNKNOWN = Cost(wall=120, cpu=60)
LISTED_FROM_SECONDS = 2


def read(path: pathlib.Path) -> dict[str, Cost]:
    rows = (line.split("\t") for line in path.read_text().splitlines()[1:]) if path.exists() else ()
    return {name: Cost(float(wall), float(cpu)) for wall, cpu, name in rows}


def row(name: str, cost: Cost) -> str:
    return f"{cost.wall:.1f}\t{cost.cpu:.1f}\t{name}"


def keep() -> None:
    """The last run's figures replace those of the same jobs, and all others stay."""
    merged = {**read(KNOWN), **read(LAST_RUN)}
    rows = [row(name, cost) for name, cost in sorted(merged.items()) if max(cost) >= LISTED_FROM_SECONDS]
    KNOWN.write_text("\n".join([HEADING, *rows, ""]))
