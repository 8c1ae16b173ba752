"""The picture of the quality benchmark."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from bench.harness.gaps import PEERS, method_name
from bench.harness.suite import OBJECTIVES

COLOURS = dict(zip(OBJECTIVES, ("#0072b2", "#e69f00", "#009e73"), strict=True))


def plot_quality(rows: list[dict], variants: Sequence[str], path: Path) -> None:
    """One dot for each job and method, with the held-out data in a panel of its own."""
    methods = [*variants, *PEERS]
    figure = Figure(figsize=(11, 1.5 + 0.5 * len(methods)), layout="constrained")
    panels = figure.subplots(1, 2, sharex=True, sharey=True)
    for panel, title, held_out in zip(panels, ("Tuning data", "Held-out data"), (False, True), strict=True):
        for y, method in enumerate(methods):
            found = [row for row in rows if row["held_out"] == held_out and method in row["gap_closed"]]
            for lane, (objective, colour) in enumerate(COLOURS.items()):
                gaps = [row["gap_closed"][method] for row in found if row["objective"] == objective]
                heights = np.full(len(gaps), y + 0.2 * (lane - 1))
                panel.scatter(gaps, heights, 14, colour, alpha=0.7, lw=0, label=None if y else objective)
            if found:
                median = np.median([row["gap_closed"][method] for row in found])
                panel.vlines(median, y - 0.38, y + 0.38, "black", label=None if y else "median")
        for x in 0, 1:
            panel.axvline(x, color="grey", linestyle=":", zorder=0)
        panel.set(title=title, xlabel="gap closed (0: random, 1: exact single-machine greedy)")
        panel.spines[["top", "right"]].set_visible(False)
    panels[0].set_yticks(range(len(methods)), [method_name(name) for name in methods])
    panels[0].invert_yaxis()
    panels[0].legend(loc="upper left")
    figure.savefig(path, dpi=130)
