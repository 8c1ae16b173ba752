"""A cost model of the main job, held against recorded runs, and its prediction for 2B x 768.

    python -m bench.model [--plot docs/scaling.png]

bench/runs/scale.jsonl has the runs: lines of `bench.scale job`, with the cluster's shape added. Each stage's
time is a sum of terms, whose coefficients are fitted on the runs marked "fit". The others test it.
"""

import argparse
import json
import math
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

from medoid.tree.costs import Costs

RUNS = Path(__file__).with_name("runs") / "scale.jsonl"
STAGES = ("leaf", "merge", "root", "score")
PLANNED = {
    "points": 2_000_000_000,
    "dim": 768,
    "itemsize": 2,
    "k": 50_000,
    "partitions": 10_000,
    "machines": 800,
}
ROW_BYTES = 32  # beside the vector


def terms(run: dict) -> dict[str, list[float]]:
    """What each stage's time should be proportional to."""
    rows, dim, k = run["points"] / run["cores"], run["dim"], run["k"]
    vector = dim * run["itemsize"]
    root_rows = min(8 * k, 400_000) + min(64 * k, 1_000_000)
    return {
        "leaf": [1, rows * (vector + ROW_BYTES)],
        "merge": [
            rows,
            rows * dim,
            run["machines"],
        ],  # greedy, arithmetic and bytes, and a request to each machine
        "root": [root_rows, root_rows * dim, run["machines"]],
        "score": [
            rows * k * dim,
            rows * k,
            k * vector * math.log(run["machines"] + 1),
        ],  # screen, checks, relay
    }


def traffic(run: dict) -> dict[str, float]:
    """Bytes that each stage's tasks pull."""
    vector = run["dim"] * run["itemsize"]
    return {
        "merge": run["points"] * (vector + ROW_BYTES),
        "score": run["partitions"] * run["k"] * (vector + 8),
    }


def fit(runs: list[dict]) -> dict[str, np.ndarray]:
    """Least relative error, with no negative coefficient."""
    coefficients = {}
    for stage in STAGES:
        matrix = np.array([np.divide(terms(run)[stage], run["stages"][stage][2]) for run in runs])
        scale = matrix.max(0)
        coefficients[stage] = nnls(matrix / scale, np.ones(len(runs)))[0] / scale
    return coefficients


def predict(coefficients: dict[str, np.ndarray], run: dict) -> dict[str, float]:
    return {stage: float(coefficients[stage] @ terms(run)[stage]) for stage in STAGES}


def memory_of(run: dict) -> float:
    """The bytes that one merger needs, by the planner's own estimate. It takes a 256th of the picks and
    visits.
    """
    return Costs(run["dim"], 0).picking(run["k"], 5 * run["k"], 0.5)[0]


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
                np.median([run["stages"].get(stage, [0, 0, 0])[2] for run in chosen if run[key] == value])
                for value in values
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
    runs = [run for run in runs if run.get("algorithm", 1) == 1 and "where" not in run]  # what is modelled
    coefficients = fit([run for run in runs if run.get("fit")])
    print("points      dim  k       cores  fitted   then the run and the model: seconds, GB merged, GB peak")
    for run in runs:
        if run["k"] >= 10_000:  # below that the leaves summarise, which the model leaves out
            moved, peak = run["stages"]["merge"][5] / 1e3, run["stages"]["merge"][4] / 1e3
            print(
                f"{run['points']:<11} {run['dim']:<4} {run['k']:<7} {run['cores']:<6} {run['fit']!s:<7}"
                f"{run['seconds']:>13.1f} {sum(predict(coefficients, run).values()):>6.1f}"
                f"{moved:>16.1f} {traffic(run)['merge'] / 1e9:>6.1f}"
                f"{peak:>15.1f} {memory_of(run) / 1e9:>6.1f}"
            )
    for cores in 8, 32:
        planned = PLANNED | {"cores": cores * PLANNED["machines"]}
        seconds = predict(coefficients, planned)
        stages = ", ".join(f"{stage} {value:.0f}" for stage, value in seconds.items())
        print(f"PREDICTION, 2B x 768 on 800 x {cores} cores: {sum(seconds.values()):.0f} s ({stages})")
    print({stage: f"{size / 1e12:.2f} TB" for stage, size in traffic(PLANNED).items()}, end=", ")
    print(f"a merger {memory_of(PLANNED) / 1e9:.1f} GB")
    if options.plot:
        plot(runs, options.plot)


if __name__ == "__main__":
    main()
