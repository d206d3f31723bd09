"""Draws ../waits.svg from waits.csv. Install requirements.txt first.

    python3 draw.py [SERIES REGION FILE]...

Each triple first replaces a series' rows with the waits from `tests/far-wait lone relays --save`.
"""

import csv
import json
import math
import sys
from pathlib import Path

import matplotlib.pyplot as plt

TABLE = Path(__file__).resolve().with_name("waits.csv")
COLOURS = {"0.3.1": "#767676", "without homes": "#c8620a", "with homes": "#0a62b0"}
REGIONS = {"central": "most central region", "remotest": "remotest region"}
# For each choice of relay, its title and its scene's label.
RELAYS = {
    "nearest": ("Nearest relay", "lone call"),
    "random": ("Random relay", "all listed relays, the default: call"),
}

Table = dict[tuple[str, ...], list[int]]


def measured(file: Path, label: str, percents: list[int]) -> list[int]:
    waits = sorted(ms for line in file.read_text().splitlines() for ms in json.loads(line).get(label, []))
    return [round(waits[math.ceil(percent * len(waits) / 100) - 1]) for percent in percents]


def draw(percents: list[int], table: Table) -> None:
    plt.rcParams.update({"svg.hashsalt": "waits", "font.size": 10})
    figure, panels = plt.subplots(2, 2, figsize=(9, 5.6), sharex=True, sharey=True, layout="constrained")
    end = percents.index(99) + 1
    for row, (relay, (title, _)) in zip(panels, RELAYS.items(), strict=True):
        for panel, (region, place) in zip(row, REGIONS.items(), strict=True):
            for series, colour in COLOURS.items():
                waits = table[series, region, relay][:end]
                panel.plot(percents[:end], waits, color=colour, linewidth=2, label=series)
                panel.text(100.5, waits[-1], str(waits[-1]), color=colour, va="center")
            panel.set_title(f"{title}, from the {place}", loc="left", fontsize=10)
            panel.set_xticks([0, 25, 50, 75, 99], ["quickest", "p25", "p50", "p75", "p99"])
            panel.set_xlim(0, 108)
            panel.grid(axis="y", color="#e6e6e6")
            panel.spines[["top", "right"]].set_visible(False)
    panels[0][0].set_ylim(bottom=0)
    panels[0][0].legend(frameon=False, loc="upper left")
    figure.supylabel("Milliseconds that paying adds to a call", fontsize=10)
    figure.savefig(TABLE.parent.with_name("waits.svg"), metadata={"Date": None, "Creator": None})


def main() -> None:
    header, *rows = csv.reader(TABLE.read_text().splitlines())
    percents = [int(name.removeprefix("p")) for name in header[3:]]
    table = {tuple(row[:3]): [int(ms) for ms in row[3:]] for row in rows}
    for series, region, file in zip(sys.argv[1::3], sys.argv[2::3], sys.argv[3::3], strict=True):
        for relay, (_, label) in RELAYS.items():
            table[series, region, relay] = measured(Path(file), label, percents)
    with TABLE.open("w") as out:
        csv.writer(out, lineterminator="\n").writerows([header, *([*key, *ms] for key, ms in table.items())])
    draw(percents, table)


if __name__ == "__main__":
    main()
