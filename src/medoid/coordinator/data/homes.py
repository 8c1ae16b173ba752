"""Which nodes should hold each partition: even first choices and even copies, with few moves."""

import random
from collections import Counter
from collections.abc import Sequence

import numpy as np

from medoid.catalog.layout import digest_of
from medoid.protocol.copies import COPIES
from medoid.protocol.files import Target

Homes = tuple[str, ...]


def fingerprint(nodes: Sequence[Target]) -> str:
    return digest_of(sorted(node.name for node in nodes))


def deal(old: Sequence[Homes], nodes: Sequence[Target], salt: str) -> list[Homes]:
    """Each partition's homes, on different machines. Dealing the result again changes nothing."""
    draw = random.Random(salt)
    nodes = _interleaved(nodes, draw)
    numbers = {node.name: number for number, node in enumerate(nodes)}
    machines = np.unique([node.machine for node in nodes], return_inverse=True)[1]
    homes = [[numbers[name] for name in names if name in numbers] for names in old]
    _choose_firsts(homes, machines)
    _even_out(homes, machines, draw)
    return [tuple(nodes[number].name for number in held) for held in homes]


def _interleaved(nodes: Sequence[Target], draw: random.Random) -> list[Target]:
    """A node of every machine, then a second of each, and so on: any prefix is spread over machines."""
    seen: Counter[str] = Counter()
    ranks = {}
    for node in draw.sample(sorted(nodes, key=lambda node: node.name), len(nodes)):
        ranks[node] = seen[node.machine]
        seen[node.machine] += 1
    return sorted(ranks, key=ranks.__getitem__)


def _choose_firsts(homes: list[list[int]], machines: np.ndarray) -> None:
    each, extra = divmod(len(homes), len(machines))
    counts = [0] * len(machines)

    def claim(node: int) -> bool:
        nonlocal extra
        if counts[node] > each or (counts[node] == each and not extra):
            return False
        extra -= counts[node] == each
        counts[node] += 1
        return True

    unsettled = [held for held in homes if not (held and claim(held[0]))]
    with_room = (node for level in range(each + 1) for node in range(len(counts)) if counts[node] == level)
    for held in unsettled:
        first = next((node for node in held if claim(node)), None)
        if first is None:
            first = next(node for node in with_room if claim(node))
        held[:] = [first, *(node for node in reversed(held) if machines[node] != machines[first])][:COPIES]


def _even_out(homes: list[list[int]], machines: np.ndarray, draw: random.Random) -> None:
    # A random fraction breaks ties, so that a lost node's partitions have their other copies all over.
    loads = np.array([draw.random() for _ in machines])
    np.add.at(loads, [node for held in homes for node in held], 1)
    wanted = min(COPIES, int(machines.max()) + 1)

    def lightest(beside: Sequence[int]) -> int:
        allowed = loads.copy()
        for node in beside:
            allowed[machines == machines[node]] = np.inf
        return int(allowed.argmin())

    def add(node: int) -> int:
        loads[node] = int(loads[node]) + 1 + draw.random()
        return node

    for held in homes:
        while len(held) < wanted:
            held.append(add(lightest(held)))
    moved = True
    while moved:
        moved, least = False, int(loads.min())
        for held in homes:
            for place, node in enumerate(held):
                if place and int(loads[node]) > least + 1:
                    other = lightest(held[:place] + held[place + 1 :])
                    if int(loads[node]) > int(loads[other]) + 1:
                        loads[node] -= 1
                        held[place], moved = add(other), True
