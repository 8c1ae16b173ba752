"""Which nodes should hold each partition: runs of neighbours on one triple, even by machine."""

import heapq
import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from medoid.catalog.layout import digest_of
from medoid.catalog.placement import Triple
from medoid.coordinator.data.replicas.levelling import level
from medoid.coordinator.data.replicas.triples import Machine, mend
from medoid.protocol.copies import COPIES
from medoid.protocol.files import Target

Homes = tuple[str, ...]

# Cutting a run has its files written again, and a job levels its work anyway. So first choices are evened
# out only once this share of them is misplaced.
_TOLERATED = 0.15
_MOST_RUNS = 4  # for each node


class Placement:
    """The nodes that take files, and their machines' triples."""

    def __init__(self, nodes: Sequence[Target], old: Sequence[Triple] = ()) -> None:
        self.machine_of = {node.name: node.machine for node in sorted(nodes, key=lambda node: node.name)}
        self.nodes_of: dict[str, list[str]] = {}
        for name, machine in self.machine_of.items():
            self.nodes_of.setdefault(machine, []).append(name)
        racks = dict(sorted((node.machine, node.rack) for node in nodes))
        self.triples = mend(
            old, {name: Machine(racks[name], len(its)) for name, its in self.nodes_of.items()}
        )
        self.triples_of: dict[str, list[int]] = {machine: [] for machine in self.nodes_of}
        for number, triple in enumerate(self.triples):
            for machine in triple:
                self.triples_of[machine].append(number)
        self._sets = set(map(frozenset, self.triples))
        self.fingerprint = digest_of(list(self.machine_of), self.triples)

    def machines(self, nodes: Iterable[str]) -> dict[str, str]:
        """Those of the nodes that take files, by machine."""
        found: dict[str, str] = {}
        for name in nodes:
            if name in self.machine_of:
                found.setdefault(self.machine_of[name], name)
        return found

    def has_triple(self, holders: Sequence[str]) -> bool:
        threes = itertools.combinations(map(self.machine_of.get, holders), COPIES)
        return not self._sets.isdisjoint(map(frozenset, threes))

    def nearest(self, machines: Iterable[str]) -> list[int]:
        """The triples that have the most of these."""
        shared = Counter(number for machine in machines for number in self.triples_of[machine])
        most = max(shared.values(), default=0)
        return sorted(number for number, count in shared.items() if count == most)

    def homes_near(self, holders: Sequence[str], draw: int) -> Homes:
        """For a file that has none of its own: the triple that needs the fewest new copies."""
        held = self.machines(holders)
        if not (nearest := self.nearest(held)):
            return ()
        return tuple(
            held.get(machine) or self.nodes_of[machine][draw % len(self.nodes_of[machine])]
            for machine in self.triples[nearest[draw % len(nearest)]]
        )

    def deal(self, old: Sequence[Homes], salt: str) -> list[Homes]:
        """Each partition's homes, first choice first. Dealing the result again changes nothing."""
        homes = _Dealing(self, old, salt).finish()
        if len(_runs(homes)) > _MOST_RUNS * len(self.machine_of):
            return _Dealing(self, [()] * len(old), salt).finish()
        return homes


def _runs(homes: Sequence[Homes]) -> list[list[int]]:
    return [list(run) for _, run in itertools.groupby(range(len(homes)), homes.__getitem__)]


class _Dealing:
    def __init__(self, placement: Placement, old: Sequence[Homes], salt: str) -> None:
        self._placement = placement
        self._homes = list(old)
        self._draw = random.Random(salt)
        self._on_triple, self._seconds, self._firsts = Counter[int](), Counter[str](), Counter[str]()

    def finish(self) -> list[Homes]:
        self._keep()
        if self._is_spread():
            return self._homes
        quotas = self._quotas()
        if (surplus := self._firsts - quotas).total() > _TOLERATED * len(self._homes):
            self._take_back(surplus)
        self._hand_out(quotas - self._firsts)
        return self._homes

    def _keep(self) -> None:
        """Each run goes to the triple that has the most of its homes. Whole ones come first."""
        placement = self._placement
        runs = [(run, placement.machines(self._homes[run[0]])) for run in _runs(self._homes)]
        for run, held in sorted(runs, key=lambda pair: -len(pair[1])):
            old = self._homes[run[0]]
            if not (nearest := placement.nearest(held)):
                self._give(run, ())
                continue
            homes = self._on(min(nearest, key=self._on_triple.__getitem__), held, len(run))
            holding = [name for name in homes if name in old]
            first = old[0] if old[0] in homes else min(holding, key=self._firsts.__getitem__)
            self._give(run, (first, *(name for name in homes if name != first)))

    def _is_spread(self) -> bool:
        """Nearly every partition has a machine to itself. So a small collection stays whoever joins."""
        if not all(self._homes):
            return False
        machines = {self._placement.machine_of[name] for name in self._firsts}
        return len(self._homes) - len(machines) <= _TOLERATED * len(self._homes)

    def _quotas(self) -> Counter[str]:
        """Each node's first choices: even by machine, and within each. The odd ones stay where they are."""
        placement, firsts, ranks = self._placement, self._firsts, {}
        for machine, nodes in placement.nodes_of.items():
            if placement.triples_of[machine]:
                mean = sum(firsts[name] for name in nodes) / len(nodes)
                for turn, name in enumerate(sorted(nodes, key=lambda n: (-firsts[n], self._draw.random()))):
                    ranks[name] = (turn + 0.5) / len(nodes), -mean, -firsts[name], self._draw.random()
        each, odd = divmod(len(self._homes), len(ranks))
        return Counter(dict.fromkeys(ranks, each)) + Counter(heapq.nsmallest(odd, ranks, ranks.__getitem__))

    def _take_back(self, surplus: Counter[str]) -> None:
        """The shortest runs first, so that they do not pile up."""
        for run in sorted(_runs(self._homes), key=len):
            if (homes := self._homes[run[0]]) and (count := min(len(run), surplus[homes[0]])):
                surplus[homes[0]] -= count
                self._firsts[homes[0]] -= count
                self._seconds.subtract(dict.fromkeys(homes[1:], count))
                for number in self._placement.nearest(self._placement.machines(homes))[:1]:
                    self._on_triple[number] -= count
                self._give(run[-count:], ())

    def _hand_out(self, room: Counter[str]) -> None:
        placement, runs = self._placement, dict[str, list[int]]()
        free = iter([index for index, homes in enumerate(self._homes) if not homes])
        for name in sorted(room, key=lambda name: (-room[name], self._draw.random())):
            if run := list(itertools.islice(free, room[name])):
                runs[name] = run
        # A lap has one run of each machine, which can all be matched with different triples.
        laps, turns = defaultdict[int, list[str]](list), Counter[str]()
        for name in runs:
            laps[turns[machine := placement.machine_of[name]]].append(name)
            turns[machine] += 1
        for lap in laps.values():
            choices = [
                sorted(placement.triples_of[placement.machine_of[name]], key=self._lightest) for name in lap
            ]
            chosen = level(choices, dict.fromkeys(itertools.chain(*choices), 1))
            for name, number in zip(lap, chosen, strict=True):
                assert number is not None
                self._give(runs[name], self._on(number, placement.machines([name]), len(runs[name])))

    def _lightest(self, number: int) -> tuple[int, float]:
        return self._on_triple[number], self._draw.random()

    def _on(self, number: int, held: dict[str, str], count: int) -> Homes:
        """Homes on a triple: the nodes that are `held` on its machines, and else the lightest."""
        triple = self._placement.triples[number]
        self._on_triple[number] += count
        added = (
            min(
                self._placement.nodes_of[machine], key=lambda name: (self._seconds[name], self._draw.random())
            )
            for machine in triple
            if machine not in held
        )
        return *(name for machine, name in held.items() if machine in triple), *added

    def _give(self, run: Sequence[int], homes: Homes) -> None:
        self._firsts.update(dict.fromkeys(homes[:1], len(run)))
        self._seconds.update(dict.fromkeys(homes[1:], len(run)))
        for index in run:
            self._homes[index] = homes
