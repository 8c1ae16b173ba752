"""Choosing one holder for each item, so that the fullest holder has as little as it can."""

import math
from collections import defaultdict
from collections.abc import Collection, Hashable, Mapping, Sequence
from typing import TypeVar

K = TypeVar("K", bound=Hashable)


def level(holders: Sequence[Sequence[K]], capacity: Mapping[K, float]) -> list[K | None]:
    """An item stays with its first holder unless that has too many. None if no holder has any capacity.

    A dead machine's items have few other holders. So those pass some of their own on, and so forth.
    """
    alike = defaultdict[tuple[K, ...], list[int]](list)
    for item, its in enumerate(holders):
        alike[tuple(its)].append(item)
    held = {key: dict[tuple[K, ...], list[int]]() for key in capacity if capacity[key] > 0}
    loads, limits = dict.fromkeys(held, 0), dict.fromkeys(held, 0)
    for its, items in alike.items():
        if able := tuple(key for key in its if key in held):
            held[able[0]].setdefault(able, []).extend(items)
            loads[able[0]] += len(items)

    def make_room(keys: Collection[K]) -> None:
        each = sum(loads[key] for key in keys) / (sum(capacity[key] for key in keys) or 1)
        for key in keys:
            limits[key] = max(limits[key], math.ceil(each * capacity[key] - 1e-9))

    def pass_on(start: K) -> None:
        """Along the shortest chain to one that has room."""
        came_by: dict[K, tuple[K, tuple[K, ...]]] = {start: (start, ())}
        reached = [start]
        for key in reached:
            if loads[key] < limits[key]:
                break
            for able, items in held[key].items():
                for other in able if items else ():
                    if other not in came_by:
                        came_by[other] = key, able
                        reached.append(other)
        else:
            return make_room(reached)
        end, steps = key, []
        while key != start:
            giver, able = came_by[key]
            steps.append((held[giver][able], held[key].setdefault(able, [])))
            key = giver
        count = min(loads[start] - limits[start], limits[end] - loads[end], *(len(had) for had, _ in steps))
        for had, has in steps:
            has[:0] = had[-count:]
            del had[-count:]
        loads[start] -= count
        loads[end] += count

    make_room(held)
    for key in held:
        while loads[key] > limits[key]:
            pass_on(key)
    chosen = {item: key for key, groups in held.items() for items in groups.values() for item in items}
    return [chosen.get(item) for item in range(len(holders))]
