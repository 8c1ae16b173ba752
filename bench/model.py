"""A cost model of the main job, held against recorded runs, and its prediction for 2B x 768.

    python -m bench.model [--plot docs/scaling.png]

bench/runs/scale.jsonl has the runs: lines of `bench.scale job`, with the cluster's shape added. A stage's CPU
time and its bytes are fitted to the job's size, and then its seconds to those two. Runs that are not marked
"fit" test the model.
"""

import argparse
import json
from collections.abc import Callable
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.tree.tuning import TUNING

RUNS = Path(__file__).with_name("runs") / "scale.jsonl"
STAGES = ("leaf", "merge", "root", "score")
K = 50_000
PLANNED = {
    "points": 2 * 10**9,
    "dim": 768,
    "itemsize": 2,
    "partitions": 10_000,
    "machines": 800,
    "cores": 6_400,
}


def seconds_of(run: dict, stage: str) -> float:
    """Scoring's include adding up its sums."""
    return sum(each[2] for name, each in run["stages"].items() if name.startswith(stage))


def measured(run: dict, stage: str) -> tuple[float, float, float]:
    """Seconds, CPU seconds and bytes."""
    return seconds_of(run, stage), run["stages"][stage][3], run["stages"][stage][5] * 1e6


def sizes(run: dict, stage: str) -> list[float]:
    """What a stage's work should be a sum of. Past the leaves it follows k, and not the rows."""
    rows, dim = run["points"], run["dim"]
    picks = K * min(run["partitions"], TUNING.candidates_per_pick[1])
    return {"merge": [1, dim, picks * dim], "root": [1, dim]}.get(stage, [rows, rows * dim])


def fitted(runs: list[dict], terms: Callable, target: Callable) -> Callable[[dict], float]:
    """Least relative error, with no negative coefficient."""
    matrix = np.array([np.divide(terms(run), target(run)) for run in runs])
    scale = matrix.max(0).clip(1e-30)
    coefficients = nnls(matrix / scale, np.ones(len(runs)))[0] / scale
    return lambda run: float(coefficients @ terms(run))


class StageModel:
    def __init__(self, stage: str, runs: list[dict]) -> None:
        self._stage = stage
        self.cpu = fitted(runs, lambda run: sizes(run, stage), lambda run: measured(run, stage)[1])
        self.moved = {
            "leaf": lambda run: 0.0,
            "score": lambda run: run["partitions"] * K * (run["dim"] * run["itemsize"] + 8),
        }.get(stage) or fitted(runs, lambda run: sizes(run, stage), lambda run: measured(run, stage)[2])
        self.seconds = fitted(runs, self._loads, lambda run: measured(run, stage)[0])

    def _loads(self, run: dict) -> list[float]:
        """A core's CPU seconds, and the bytes that enter a machine."""
        tasks = {"merge": TUNING.regions[1], "root": 1}.get(self._stage, run["partitions"])
        machines = min(tasks, run["machines"])
        copies = tasks if self._stage == "score" else machines  # the picks enter each machine once
        return [self.cpu(run) / (machines * run["cores"] / run["machines"]), self.moved(run) / copies, 1]


def plot(runs: list[dict], path: Path) -> None:
    import matplotlib.pyplot as plt

    figure, panels = plt.subplots(1, 2, figsize=(10, 3.8), layout="constrained")
    narrow = [run for run in runs if run["dim"] == 64]
    series = {
        "partitions": (
            [r for r in narrow if r["k"] == 50_000],
            "nodes, with 200,000 points each (k = 50,000)",
        ),
        "k": ([r for r in narrow if r["partitions"] == 1_000], "k (200M points on 1,000 nodes)"),
    }
    for panel, (key, (chosen, label)) in zip(panels, series.items(), strict=True):
        values = sorted({run[key] for run in chosen})
        names, bottom = [f"{value:,}" for value in values], np.zeros(len(values))
        for stage in STAGES:
            seconds = [
                np.median([seconds_of(run, stage) for run in chosen if run[key] == value]) for value in values
            ]
            panel.bar(names, seconds, 0.6, bottom, label=stage)
            bottom += seconds
        dots = [values.index(run[key]) for run in chosen], [run["seconds"] for run in chosen]
        panel.plot(*dots, "k.", label="whole job, each run")
        panel.set(xlabel=label, ylabel="seconds")
        panel.spines[["top", "right"]].set_visible(False)
    panels[1].legend(frameon=False)
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()
    runs = [json.loads(line) for line in RUNS.read_text().splitlines()]
    runs = [
        run for run in runs if run["algorithm"] == ALGORITHM_VERSION and not run.keys() & {"where", "fault"}
    ]
    today = [run for run in runs if run["k"] == K]
    models = {stage: StageModel(stage, [run for run in today if run["fit"]]) for stage in STAGES}
    print("points      dim  cores  fitted   the run and the model: seconds, CPU seconds, GB merged")
    for run in today:
        real = np.sum([measured(run, stage) for stage in STAGES], axis=0)
        print(
            f"{run['points']:<11} {run['dim']:<4} {run['cores']:<6} {run['fit']!s:<7}"
            f"{real[0]:>7.1f} {sum(each.seconds(run) for each in models.values()):>6.1f}"
            f"{real[1]:>9.0f} {sum(each.cpu(run) for each in models.values()):>6.0f}"
            f"{measured(run, 'merge')[2] / 1e9:>8.1f} {models['merge'].moved(run) / 1e9:>6.1f}"
        )
    print(f"2B x 768 on 800 machines of 8 cores: {sum(m.seconds(PLANNED) for m in models.values()):.0f} s")
    for stage, model in models.items():
        print(
            f"  {stage}: {model.seconds(PLANNED):.1f} s, {model.cpu(PLANNED):.0f} CPU s, "
            f"{model.moved(PLANNED) / 1e9:.1f} GB"
        )
    if options.plot:
        plot(runs, options.plot)


if __name__ == "__main__":
    main()
