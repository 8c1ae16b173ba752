"""What the stage "complete" costs and adds, on a file of embeddings (journal/half-or-refused.md).

    python -m experiments.completing FILE.npy CASE:LENGTH:K ...

The least gain is that of the pick at LENGTH in a job for a number of picks. As in a much larger job, the
root sums exact gains for only a few candidates.
"""

import logging
import sys
import time

import numpy as np

import medoid
from medoid.jobs.options import completing, spare_gain
from medoid.tree import relisting

CASES = {
    "cosine": {},
    "rbf": {"objective": "rbf", "gamma": "auto"},
    "coverage": {"objective": "coverage", "threshold": "auto"},
    "close": {"objective": "coverage", "threshold": 0.7},
    "weight": {"weight": "w"},
    "given": {"given": range(1000)},
    "balance": {"balance": "g"},
    "target": {"represent": "g = 0", "candidates": "@rest"},
}


def main(file, *jobs):
    logging.disable(logging.WARNING)
    relisting._EXACT_WORK = 0
    vectors, random = np.load(file), np.random.default_rng(0)
    attributes = {"w": random.lognormal(size=len(vectors)), "g": np.square(vectors[:, :5]).argmax(axis=1)}
    points, seen = medoid.Points(vectors, attributes=attributes, partitions=8), {}
    completed, spend = completing._completed, spare_gain.Race._spend

    def watched(source, inputs, given, picks, *rest):
        seen.update(picks=len(picks), value=picks[completing.GAIN].to_numpy().sum(), work=0)
        began = time.process_time()
        try:
            return completed(source, inputs, given, picks, *rest)
        finally:
            seen["seconds"] = time.process_time() - began

    def counted(race, work):
        seen["work"] = seen.get("work", 0) + work * (race._work == completing.MOST_WORK)
        spend(race, work)

    completing._completed, spare_gain.Race._spend = watched, counted
    for case, length, k in (job.split(":") for job in jobs):
        plain = points.select(int(length), **CASES[case])
        options = CASES[case] | {name: getattr(plain.request, name) for name in ("gamma", "threshold")}
        options["group_parameters"], least = (
            plain.request.group_parameters or None,
            float(np.median(plain.gains[-9:])),
        )
        seen.clear()
        began, line = time.process_time(), f"{case}, least {least:.4g}, k = {k}: "
        try:
            result = points.select(int(k), min_gain=least, **options)
            line += f"{len(result.ids)} picks gain {sum(result.gains):.0f}"
            line += f", with {result.certified_share:.2f} proved"
        except medoid.TooLarge:
            line += "REFUSED"
        line += f", in {time.process_time() - began:.0f} CPU s"
        if "seconds" in seen:
            line += f". Before the race {seen['picks']} gained {seen['value']:.0f}."
            line += f" It took {seen['seconds']:.0f} s"
            line += f" and {seen['work'] / completing.MOST_WORK:.3f} of the limit"
        print(line, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
