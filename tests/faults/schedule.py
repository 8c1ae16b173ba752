"""Which fault strikes what, and when. It follows from the seed alone."""

import itertools
import random
from dataclasses import dataclass

from tests.faults.faults import BLACKOUTS, LOSE_DATA, NEED_A_DISK, RECORD_FLIPS
from tests.faults.rig import MACHINES, NODES_EACH

TARGETS = ("node", "coordinator", "etcd", "machine")
MOMENTS = ("seal", "leaf", "merge", "root", "score")
_HOSTS = {"etcd": MACHINES[:3], "coordinator": MACHINES[1:]}


@dataclass(frozen=True)
class Strike:
    kind: str
    target: str
    machine: str
    node: int = 0

    def __str__(self):
        return f"{self.kind} {self.target} {self.machine}"

    def seats(self, rig):
        if self.target == "nodes":
            return rig.seats("node", self.machine)
        seats = rig.seats(None if self.target == "machine" else self.target, self.machine)
        if self.kind in NEED_A_DISK:
            seats = [seat for seat in seats if seat.role != "coordinator"]
        return [seats[self.node % len(seats)]] if self.target == "node" else seats


@dataclass(frozen=True)
class Step:
    """Strikes that overlap. The cluster heals before the next step."""

    strikes: tuple
    moment: str
    seconds: float


def draw_schedule(seed, count, kinds, overlap=False, hold=0):
    """Kinds, targets and moments are dealt like cards, so that even a short schedule has many of each."""
    rng = random.Random(f"schedule {seed}")
    kind_deck, moments = _deck(rng, kinds), _deck(rng, MOMENTS)
    targets = {kind: _deck(rng, _targets(kind)) for kind in kinds}
    # Nobody can tell when all flipped bits have been found, so they count as one machine's lasting failure.
    rotting = rng.choice(MACHINES[:3])

    def strike(kind, machines):
        target = next(targets[kind])
        machines = [rotting] if kind.startswith("flip") else machines
        if not (hosts := [machine for machine in machines if machine in _HOSTS.get(target, MACHINES)]):
            target, hosts = "machine", machines
        return Strike(kind, target, rng.choice(hosts), rng.randrange(NODES_EACH))

    steps = []
    harmless = [kind for kind in kinds if kind not in LOSE_DATA and kind != "replace_node"]
    while sum(len(step.strikes) for step in steps) < count:
        strikes = [strike(next(kind_deck), MACHINES)]
        for _ in range(rng.choice([1, 2, 3]) if overlap else 0):
            free = [machine for machine in MACHINES if all(machine != each.machine for each in strikes)]
            strikes.append(strike(rng.choice(harmless), free))
        if overlap and rng.random() < 0.15:
            strikes = [Strike("kill", "machine", machine) for machine in MACHINES]
        moment, seconds = next(moments), rng.choice([0.3, 1, 2, 4, 7, 7, 12])
        steps.append(Step(tuple(strikes), moment, hold or seconds))
    return steps


def _targets(kind):
    if kind in ("replace_node", "twin", "move"):
        return ["node"]
    if kind in ("relabel", "retire_machine"):
        return ["nodes"]
    if kind == "unseat" or kind in RECORD_FLIPS:
        return ["etcd"]
    if kind in BLACKOUTS:
        return ["machine"]
    if kind == "late":  # etcd sends no requests of medoid's
        return ["node", "coordinator", "coordinator", "machine"]
    return [target for target in TARGETS if target != "coordinator" or kind not in NEED_A_DISK]


def _deck(rng, cards):
    return itertools.chain.from_iterable(rng.sample(cards, len(cards)) for _ in itertools.count())
