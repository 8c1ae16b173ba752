"""Search for planted stars that hide from the route by challengers, and compare the usual leaves on them.

    python -m bench.hidden_stars FIRST_SEED STOP

Some rows have a small cosine to one of k hubs, and all have a larger one to a topic. So a hub's rows lie
nearer to strangers, and to given points, than to each other. Each line has what the picks add over what the
hubs add, by challengers and, under 0.9, by the usual leaves. The exit code is 1 under a half.
"""

import random
import sys

import numpy as np

import medoid
from bench.generators.stream import unit
from medoid.tree.tuning import TUNING

ROWS = 200_000


def drawn(seed: int) -> tuple[np.ndarray, dict, dict]:
    """The rows, whose first k are the hubs; the request; and the recipe."""
    one_of, rng = random.Random(seed).choice, np.random.default_rng(seed)
    k, dim, topics = one_of([3, 10, 30, 100, 200]), one_of([128, 256]), one_of([5, 20, 50, 100])
    topic, given = one_of([0.4, 0.5, 0.55, 0.6]), one_of([0, 5, 10, 20, 40]) * topics
    hub, share = topic**2 + one_of([0.25, 0.3, 0.35]), one_of([1, 0.5, 0.2, 0.1, 0.05])
    hubs, centres = (unit(rng.standard_normal((count, dim), np.float32)) for count in (k, topics))
    to_hub = (hub * (rng.random((ROWS, 1)) < share)).astype(np.float32)
    vectors = np.sqrt(1 - topic**2 - to_hub**2) * unit(rng.standard_normal((ROWS, dim), np.float32))
    vectors += to_hub * hubs[rng.integers(k, size=ROWS)] + topic * centres[rng.integers(topics, size=ROWS)]
    vectors[:k] = hubs
    request = one_of([{}, {}, {"objective": "rbf", "gamma": 1.0}]) | {"given": range(ROWS - given, ROWS)}
    recipe = {"k": k, "dim": dim, "topics": topics, "topic": topic, "hub": round(hub, 2), "share": share}
    return unit(vectors), request, recipe | {"given": given, "objective": request.get("objective")}


def main() -> int:
    worst, tuning, usual = 1.0, vars(TUNING), TUNING.challenged_picks
    for seed in range(*map(int, sys.argv[1:])):
        tuning.update(whole_rows=ROWS // 2, challenged_picks=usual)  # or one root would take all rows
        vectors, request, recipe = drawn(seed)
        points, k = medoid.Points(vectors, partitions=8), recipe["k"]
        best, result = sum(points.score(range(k), **request).gains), points.select(k, **request)
        worst, told = min(worst, share := sum(result.gains) / best), ""
        if any(stage.name == "leaf" for stage in result.trace):
            told = "declined"
        elif share < 0.9:
            tuning["challenged_picks"] = 0
            told = f"against {sum(points.select(k, seed=1, **request).gains) / best:.3f}"
        print(seed, f"{share:.3f}", told, recipe, flush=True)
    return int(worst < 0.5)


if __name__ == "__main__":
    sys.exit(main())
