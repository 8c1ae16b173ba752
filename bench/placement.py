"""What the placement costs and saves in a large cluster. It runs the real code, and needs no cluster.

python -m bench.placement [--machines 800] [--nodes 8] [--partitions 10000] [--rack 40] [--triples 1]
"""

import argparse
import math
import random
import statistics
import time
from collections import Counter
from itertools import groupby
from unittest import mock

from medoid.coordinator.data.replicas import triples
from medoid.coordinator.data.replicas.homes import Homes, Placement
from medoid.coordinator.data.replicas.levelling import level
from medoid.protocol.files import Target


def nodes_of(machines: list[int], each: int, rack: int) -> list[Target]:
    return [
        Target(f"host{machine}-{node}", f"host{machine}", "", f"rack{machine // rack}" if rack else "")
        for machine in machines
        for node in range(each)
    ]


def on_machines(homes: list[Homes]) -> list[tuple[int, ...]]:
    return [tuple(int(name[4:].partition("-")[0]) for name in its) for its in homes]


def out_of_reach(sets: set[frozenset[int]], machines: int, down: int, trials: int) -> float:
    """The share of random outages that take a whole set."""
    draw, by_least = random.Random(0), dict[int, list[frozenset[int]]]()
    for each in sets:
        by_least.setdefault(min(each), []).append(each)
    outages = (set(draw.sample(range(machines), down)) for _ in range(trials))
    return (
        sum(any(each <= dead for one in dead for each in by_least.get(one, ())) for dead in outages) / trials
    )


def fullest(homes: list[Homes], living: set[int], levelled: bool = True) -> int:
    """The most partitions that a job gives one machine."""
    holders = on_machines(homes)
    nexts = (next((each for each in its if each in living), None) for its in holders)
    counts = Counter(level(holders, dict.fromkeys(living, 1)) if levelled else nexts)
    return max(counts[machine] for machine in living)


def copies_moved(old: list[Homes], new: list[Homes]) -> int:
    return sum(len(set(now) - set(before)) for before, now in zip(old, new, strict=True))


def report(args: argparse.Namespace) -> None:
    machines, draw = list(range(args.machines)), random.Random(1)
    nodes, began = nodes_of(machines, args.nodes, args.rack), time.process_time()
    placement = Placement(nodes, [("", "", "")] * round(args.triples * args.machines))
    mended = time.process_time()
    homes = placement.deal([()] * args.partitions, "large")
    print(f"CPU s: the triples {mended - began:.2f}, the homes {time.process_time() - mended:.2f}")
    sets = {frozenset(int(name[4:]) for name in triple) for triple in placement.triples}
    assert sets >= set(map(frozenset, on_machines(homes)))
    copies = Counter(machine for its in on_machines(homes) for machine in its).values()
    print(f"{len(sets)} triples; a machine holds {min(copies)} to {max(copies)} partitions")
    for down in (round(share * args.machines) for share in (0.01, 0.02, 0.05, 0.1)):
        bound = len(sets) * math.comb(down, 3) / math.comb(args.machines, 3)
        found = out_of_reach(sets, args.machines, down, 2_000_000 // max(down, 1))
        print(f"{down} down: some file is out of reach in {found:.3%} of trials; at most {min(bound, 1):.3%}")
    width = args.rack or 40
    print(f"triples within a rack of {width}: {sum(len({m // width for m in each}) == 1 for each in sets)}")
    for dead in (0, 1, args.machines // 50, args.machines // 20):
        trials = [set(draw.sample(machines, args.machines - dead)) for _ in range(20)]
        began = time.process_time()
        most = max(fullest(homes, living) for living in trials)
        seconds = (time.process_time() - began) / len(trials)
        plain = max(fullest(homes, living, levelled=False) for living in trials)
        print(
            f"{dead} dead: the fullest runs {most} partitions ({seconds:.3f} s); by the next holder, {plain}"
        )
    takers = []
    for lost in draw.sample(machines, 5):
        after = Placement([node for node in nodes if node.machine != f"host{lost}"], placement.triples)
        pairs = zip(on_machines(homes), on_machines(after.deal(homes, "large")), strict=True)
        takers.append(max(Counter(m for old, new in pairs for m in set(new) - set(old)).values()))
    print(f"repair of one machine: the busiest takes in {statistics.mean(takers):.1f} partitions")
    for change in (1, -1, *(round(share * args.machines) for share in (-0.02, 0.02, 0.1, -0.2, 0.25, 1))):
        now = draw.sample(machines, args.machines + change) if change < 0 else range(args.machines + change)
        new = Placement(nodes_of(list(now), args.nodes, args.rack), placement.triples).deal(homes, "large")
        share = 3 * args.partitions * abs(change) / max(len(now), args.machines)
        print(
            f"{change:+} machines: moves {copies_moved(homes, new) / share:.2f} of their share; "
            f"{len(list(groupby(new)))} tablets; the fullest runs {fullest(new, set(now))} "
            f"partitions, for a mean of {args.partitions / len(now):.1f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=800)
    parser.add_argument("--nodes", type=int, default=8, help="on each machine")
    parser.add_argument("--partitions", type=int, default=10_000)
    parser.add_argument("--rack", type=int, default=0, help="machines under one label; default: no labels")
    parser.add_argument("--triples", type=float, default=1, help="for each machine; medoid has 1")
    args = parser.parse_args()
    bounds = {"_FEWEST": triples._FEWEST * args.triples, "_MOST": triples._MOST * args.triples}
    with mock.patch.dict(vars(triples), bounds):
        report(args)


if __name__ == "__main__":
    main()
