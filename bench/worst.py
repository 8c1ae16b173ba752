"""Search the planted instances of `bench.generators.traps` for medoid's worst share of greedy.

    python -m bench.worst --seeds 0 50              50 drawn instances
    python -m bench.worst --seeds 0 20 --climb 20   and then 20 variations on the worst so far
    python -m bench.worst --seeds 0 20 dim=768      with some of the recipe's fields fixed
    python -m bench.worst star=3 k=2000             just this recipe; each printed line ends in one

The exit code is 1 if any share is under the goal.
"""

import argparse
import random
import statistics
import sys
from dataclasses import asdict, fields

from bench.generators.traps import Recipe, Trap, draw
from medoid.errors import BadRequest

GOAL = 0.55  # promise 5 says a half
KEPT = 0.8  # of a recipe's fields, in a variation


def field_value(text: str) -> tuple[str, object]:
    name, _, value = text.partition("=")
    types = {field.name: field.type for field in fields(Recipe)}
    if name not in types:
        raise argparse.ArgumentTypeError(f"a recipe has no {name!r}, only {', '.join(types)}")
    return name, types[name](value)


def varied(recipe: Recipe, seed: int, fixed: dict) -> Recipe:
    chance = random.Random(f"variation {seed}")
    return draw(
        seed, **{n: v for n, v in asdict(recipe).items() if n != "seed" and chance.random() < KEPT} | fixed
    )


def measure(recipe: Recipe, threads: int | None) -> dict[Recipe, float]:
    """The recipe's share; nothing if its groups do not fit, or the job is refused."""
    try:
        trap = Trap(recipe)
    except ValueError as error:
        print(f"skipped, since {error}: {recipe}", flush=True)
        return {}
    try:
        share, result = trap.run(threads)
    except BadRequest as error:
        print(f"refused, since {error}: {recipe}", flush=True)
        return {}
    print(f"{share:.3f} {result.rounds}r {result.seconds:6.1f} s  {recipe}", flush=True)
    return {recipe: share}


def report(shares: dict[Recipe, float], drawn: dict[Recipe, float]) -> bool:
    """Whether all reach the goal. The median is of those that were drawn, not found by climbing."""
    if not shares:
        sys.exit("no instance was run")
    worst, under = min(shares, key=shares.__getitem__), sum(share < GOAL for share in shares.values())
    print(f"{len(shares)} instances, {under} under {GOAL}; median {statistics.median(drawn.values()):.3f}")
    print(f"worst {shares[worst]:.3f}: python -m bench.worst {worst}")
    return not under


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fixed", nargs="*", type=field_value, metavar="FIELD=VALUE")
    parser.add_argument("--seeds", nargs=2, type=int, metavar=("FIRST", "STOP"))
    parser.add_argument("--climb", type=int, default=0)
    parser.add_argument("--threads", type=int)
    options = parser.parse_args()
    fixed = dict(options.fixed)
    recipes = [draw(seed, **fixed) for seed in range(*options.seeds)] if options.seeds else [Recipe(**fixed)]
    shares: dict[Recipe, float] = {}
    for recipe in recipes:
        shares |= measure(recipe, options.threads)
    drawn, next_seed = dict(shares), recipes[-1].seed + 1
    for seed in range(next_seed, next_seed + options.climb * bool(shares)):
        shares |= measure(varied(min(shares, key=shares.__getitem__), seed, fixed), options.threads)
    sys.exit(not report(shares, drawn))


if __name__ == "__main__":
    main()
