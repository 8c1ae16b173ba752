"""The driver of one job, as a state machine: events in, commands out, no I/O and no clock.

A task is *wanted* while its stage is the current one, or while a wanted task needs its lost output. Tasks are
pure, so any attempt's answer will do, and running one again can only cost time.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import cache, partial

from msgspec.structs import replace

from medoid.api.jobs import StageTrace
from medoid.coordinator.jobs.hops import Hops
from medoid.coordinator.jobs.locations import Locations
from medoid.coordinator.jobs.placement import Placement
from medoid.coordinator.jobs.queues import Queues
from medoid.coordinator.jobs.state import Attempt, Slot, StageRun, State, Stop, Wanted, World
from medoid.coordinator.jobs.stragglers import late_slots, may_be_late
from medoid.errors import BadRequest, Busy, Error, Unavailable
from medoid.jobs.sweep import is_adding_up
from medoid.jobs.tasks import Pull, Reports, Stage
from medoid.protocol.grid import with_stand_ins
from medoid.protocol.memory import TooLargeForBox
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import NO_ROOM, Done, Lost, Place, Source

STUCK_SECONDS = 120.0
"""A job is refused when one of its tasks could not run anywhere for this long."""
_INTERNAL_ERRORS = 3
_LAST_TRIES = 3
_FULL_DISKS = 8  # that one task tries
_RECOVERED_AFTER = 15.0  # seconds with no new trouble: longer than it takes to find that a node is silent
_MOST_RECOVERIES = 5  # or a task that always fails late would be tried for ever
_FULL_FOR = 1.0  # seconds for which a box that had no core to spare is not asked again
_WEDGED_AFTER = 30.0  # seconds of being late, after which a task is worth a busy core too
_TWIN_FROM = 0.5  # seconds that a stage's only task takes
_REVIEW_EVERY = 0.05
_RECALL_EVERY = 0.7  # seconds; an output counts as lost when it is missing at two looks
_RELAY_FROM = 5  # tasks that pull one whole output

_Inputs = dict[tuple[str, tuple[int, int], tuple[int, ...]], Source | None]
"""One step's memo of where each span of outputs is."""


class Stuck(Unavailable):
    """The driver has waited as long as it may."""


class NoRoom(Unavailable):
    """The nodes cannot keep the job's outputs now."""


class Driver:
    def __init__(
        self,
        plan: Callable[[Reports], Stage | None],
        world: World,
        salt: str,
        paces: Mapping[str, float] | None = None,
    ) -> None:
        """`paces` serve until the job has shown its own."""
        self._plan = plan
        self._world = world
        self._salt = salt
        self._fleet = world.fleet()
        self._stages: dict[str, StageRun] = {}
        self._reports: dict[str, list[bytes]] = {}
        self._wanted = Wanted()
        self._queues = Queues()
        self._locations = Locations(world)
        self._first_paces = paces or {}
        self.paces: dict[str, float] = {}
        self._full_until: dict[str, float] = {}
        self._stops: list[Stop] = []
        self._troubled: set[Slot] = set()
        self._missing: set[Slot] = set()
        self._next_review = self._next_recall = self._last_success = 0.0
        self._last_progress = 0.0  # when a task last finished for the first time
        self._plan_ended = False

    @property
    def finished(self) -> bool:
        return self._plan_ended and not self._wanted

    @property
    def trace(self) -> list[StageTrace]:
        return [stage.trace for stage in self._stages.values()]

    @property
    def waiting_for(self) -> str | None:
        """What has held the job up for longest."""
        trouble = self._worst_trouble()
        return trouble[1] if trouble else None

    def stalled_for(self, now: float) -> float:
        """For how long a task has been in trouble, and none has finished."""
        trouble = self._worst_trouble()
        return now - max(trouble[0], self._last_success) if trouble else 0

    def result(self, index: int) -> tuple[str, str, bytes]:
        """Of a finished job's last stage: its name, and one task's holder and report."""
        slot = self._current.slot(index)
        if slot.task.count > 1:
            raise Error(f"the stage {slot.stage.name!r} is a job's last, so it may not join its outputs")
        return self._current.name, slot.holders[0], slot.report or b""

    def whereabouts(self, pull: Pull) -> list[str] | None:
        """A live holder of each of these outputs, if all have one."""
        source, lost = self._locations.find(self._stages[pull.stage], pull)
        return None if lost or not source.holders else source.holders

    def hops(self, ended: Stage) -> Hops:
        world = self._world
        nodes = (
            slot.holders and self._locations.node_at(slot.holders[0])
            for slot in self._stages[ended.name].slots
        )
        crews = (
            next((n.crew for n in crew if world.is_up(n.name) and not world.is_ailing(n.name)), 0)
            for crew in self._fleet.crews
        )
        held_by, size = [node.crew if node else 0 for node in nodes], self._stages[ended.name].output_bytes
        return Hops(ended, held_by, with_stand_ins(list(crews)), self._salt, size)

    def close(self) -> None:
        """Leave only the trace, so that thousands of objects need not wait for the garbage collector."""
        for stage in self._stages.values():
            stage.slots.clear()
        self._reports.clear()
        self._troubled.clear()
        self._missing.clear()

    def ended(self, attempt: Attempt, outcome: Done | Lost | Error, now: float) -> None:
        """An attempt has ended. Raises the error that refuses the job, if this is one."""
        slot = self._stages[attempt.stage].slot(attempt.task.index)
        if attempt not in slot.attempts:
            return
        self._forget(slot, attempt)
        if isinstance(outcome, Done):
            return self._succeed(slot, attempt, outcome, now)
        if isinstance(outcome, Busy) and attempt.spare:
            self._uncount(slot, attempt)
            self._full_until[attempt.node.box] = now + _FULL_FOR
        elif isinstance(outcome, Lost) and not (outcome := self._believed(slot, attempt, outcome)).outputs:
            self._uncount(slot, attempt)
        else:
            self._fail(slot, attempt, outcome, now)
        if isinstance(outcome, Lost):  # it keeps the inputs that did come
            slot.node = attempt.node
        if not slot.attempts:
            self._wanted.move(slot, State.UNPLACED)

    def copied(self, stage: str, index: int, url: str) -> None:
        """One more node can give an output."""
        if url not in (holders := self._stages[stage].slot(index).holders):
            holders.append(url)

    def lose(self, stage: str, index: int, url: str, now: float) -> None:
        """A node cannot give an output that it was thought to hold."""
        slot = self._stages[stage].slot(index)
        if url in slot.holders:
            slot.holders.remove(url)
            # It may be cut off from its readers alone, and would gladly answer the driver again.
            if node := self._locations.node_at(url):
                slot.resting[node.name] = now + 1
                if self._world.is_up(node.name):
                    slot.shunned.add(node.machine)
        if self._plan_ended and slot.stage is self._current and not slot.holders:
            self._want(slot)

    def lose_silent(self, first: int, now: float) -> None:
        """Make again each result, from the `first` on, whose holder is down."""
        for slot in self._current.slots[first:]:
            for url in [url for url in slot.holders if not self._locations.live(url)]:
                self.lose(slot.stage.name, slot.task.index, url, now)

    def step(self, now: float, silent: Collection[str] = ()) -> list[Attempt | Stop]:
        """What to do next; or the error that refuses the job. Call it after events, and every so often.

        `silent` names nodes that have just stopped answering, and whose attempts may yet succeed.
        """
        self._follow_members()
        if not self._wanted and not self._plan_ended:
            self._advance(now)
        commands: list[Attempt | Stop] = []
        if review := now >= self._next_review:
            self._next_review = now + _REVIEW_EVERY
            if now >= self._next_recall:
                self._recall(now)
            for stolen in self._queues.steal(self._readers, now):
                self._wanted.move(stolen, State.UNPLACED)
        # The rounds of this loop walk back from a task to the lost outputs that it needs, and to theirs.
        seen: set[Slot] = set()
        while self._wanted.count(State.UNPLACED) or self._wanted.count(State.QUEUED):
            inputs: _Inputs = {}
            for slot in [slot for slot in self._wanted.slots(State.UNPLACED) if slot not in seen]:
                seen.add(slot)
                self._place(slot, inputs, now)
            commands += self._start_queued(inputs, now)
            if seen.issuperset(self._wanted.slots(State.UNPLACED)):
                break
        if review:
            commands += self._review(now, silent)
        stops, self._stops = self._stops, []
        return [*stops, *commands]

    @property
    def _current(self) -> StageRun:
        return next(reversed(self._stages.values()))

    def _readers(self, partition: int) -> Sequence[str]:
        """The nodes that need not fetch it."""
        holders, share = self._world.holders(partition), self._world.share
        warm = share(range(partition, partition + 1)).warm if share else None
        return (*holders, warm.name) if warm else holders

    def _follow_members(self) -> None:
        """Every stage does, since one that has ended may have to make an output again."""
        if self._fleet is (fleet := self._world.fleet()):
            return
        self._fleet, holding = fleet, cache(fleet.holding)
        for stage in self._stages.values():
            stage.placement.follow(holding(stage.memory))
        for slot in self._wanted.slots(State.QUEUED):
            if slot.node and not slot.stage.placement.has(slot.node):
                self._wanted.move(slot, State.UNPLACED)

    def _worst_trouble(self) -> tuple[float, str] | None:
        """That of the earliest stage, for it is the cause of any in later ones."""
        troubles = ((slot.stage.started, slot.trouble) for slot in self._wanted.slots() if slot.trouble)
        return min(troubles, default=(0, None))[1]

    def _advance(self, now: float) -> None:
        for name, done in self._stages.items():
            if name not in self._reports:
                self._reports[name] = done.close(now)
                self.paces = done.paces() or self.paces
        planned = self._plan(self._reports)
        if planned is None:
            self._plan_ended = True
            return
        fleet = self._fleet.with_room(planned)
        # The short tasks that add up a sweep go to the same nodes in every job, whose connections are open.
        salt, paces = (
            (planned.name, {}) if is_adding_up(planned) else (self._salt, self.paces or self._first_paces)
        )
        placement = Placement(
            fleet, self._world.is_up, self._world.is_ailing, salt, len(planned.tasks), paces
        )
        if planned.tasks[0].partition is not None:
            placement.even_out(planned.tasks, self._world.holders, self._world.share)
        pulls = Counter(pull for task in planned.tasks for pull in task.pulls if pull.buckets is None)
        stage = self._stages[planned.name] = StageRun(
            name=planned.name,
            trace=StageTrace.of(planned),
            placement=placement,
            memory=max(task.memory for task in planned.tasks),
            started=now,
            shared={
                pull
                for pull, count in pulls.items()
                if count >= _RELAY_FROM and pull.tasks[1] - pull.tasks[0] == 1
            },
        )
        stage.slots = [Slot(stage, task) for task in planned.tasks]
        for slot in self._in_turn(stage.slots):
            self._want(slot)

    def _in_turn(self, slots: list[Slot]) -> list[Slot]:
        """The longest first. But a box's nodes take turns with bundles, as those mostly hold the GIL."""
        ranks = defaultdict[str, Iterator[int]](itertools.count)

        def rank(slot: Slot) -> int:
            holders = self._world.holders(slot.task.partition or 0) if slot.task.count > 1 else ()
            return next(ranks[holders[0]]) if holders else 0

        return sorted(sorted(slots, key=lambda slot: -slot.task.seconds), key=rank)

    def _recall(self, now: float) -> None:
        """Make lost outputs of a levelled stage again within it, where all boxes share the delay."""
        self._next_recall, stage = now + _RECALL_EVERY, self._current
        if stage.wanted and stage.placement.is_levelled:
            live = cache(self._locations.live)
            done = (slot for slot in stage.slots if slot.state is State.IDLE)
            missing = [slot for slot in done if not any(map(live, slot.holders))]
            for slot in filter(self._missing.__contains__, missing):
                stage.trace.retries += 1
                slot.tries = 0  # it is no more urgent than the others, and may move as they do
                self._want(slot)
            self._missing = set(missing)

    def _want(self, slot: Slot) -> None:
        if slot.state is State.IDLE:
            self._wanted.move(slot, State.UNPLACED)

    def _holders(self, pull: Pull) -> Source | None:
        """A live holder of each of these outputs, or None: those without one are then wanted again."""
        source, lost = self._locations.find(self._stages[pull.stage], pull)
        for slot in lost:
            self._want(slot)
        return None if lost else source

    def _sources(self, slot: Slot, inputs: _Inputs) -> list[Source] | None:
        """The holders for each of a task's pulls, or None if it must wait."""
        found = []
        for pull in slot.task.pulls:
            if (span := (pull.stage, pull.tasks, pull.among)) not in inputs:
                inputs[span] = self._holders(pull)
            if source := inputs[span]:
                found.append(source)
        return found if len(found) == len(slot.task.pulls) else None

    def _choose(self, slot: Slot, now: float, full: Collection[str] = ()) -> NodeInfo | None:
        partition = slot.task.partition
        holders = () if partition is None else self._world.holders(partition)
        avoid = self._avoided(slot, now) if slot.resting or slot.attempts else ()
        wish, again = slot.node.name if slot.node else None, slot.tries > 0
        choose = partial(slot.stage.placement.choose, slot.task, holders, full=full, again=again)
        if slot.shunned:
            shunned = (name for name, node in self._fleet.nodes.items() if node.machine in slot.shunned)
            if (node := choose({*avoid, *shunned}, wish=wish)) or slot.attempts:
                return node
            return choose(avoid)
        return choose(avoid, wish=wish)

    @staticmethod
    def _avoided(slot: Slot, now: float) -> set[str]:
        resting = {name for name, until in slot.resting.items() if until > now}
        return resting | {attempt.node.name for attempt in slot.attempts}

    def _place(self, slot: Slot, inputs: _Inputs, now: float) -> None:
        if self._sources(slot, inputs) is None:
            return
        if node := self._choose(slot, now):
            if not slot.node or slot.node.name != node.name:
                slot.moved = slot.tries > 0
            slot.node = node
            self._wanted.move(slot, State.QUEUED)
            self._queues.add(slot, node)
        elif not slot.trouble:
            self._note_trouble(slot, "no node that can run it is up", now)
        else:
            slot.troubled_at = now

    def _start_queued(self, inputs: _Inputs, now: float) -> Iterator[Attempt]:
        for slot, node in self._queues.take():
            sources = self._sources(slot, inputs)
            if sources is not None and self._world.is_up(node.name):
                self._wanted.move(slot, State.RUNNING)
                yield self._start(slot, node, sources, now)
                if len(slot.stage.slots) == 1:
                    yield from self._twin(slot, node, sources, now)
            else:
                self._wanted.move(slot, State.UNPLACED)

    def _twin(self, slot: Slot, first: NodeInfo, sources: list[Source], now: float) -> Iterator[Attempt]:
        """While many boxes wait for one task, a second runs it too: neither one's failure then costs time."""
        is_worth_it = slot.stage.placement.is_wide and slot.task.seconds >= _TWIN_FROM
        if is_worth_it and (node := self._choose(slot, now, {first.box})):
            yield self._start(slot, node, sources, now, counts=False)

    def _start(
        self, slot: Slot, node: NodeInfo, sources: list[Source], now: float, counts: bool = True
    ) -> Attempt:
        stage, task = slot.stage, slot.task
        relayed = len(stage.slots) >= _RELAY_FROM
        # A task that had to move, or is late, holds up the whole job.
        threads = node.cores if slot.moved or slot.attempts else stage.placement.threads(task, node)
        attempt = Attempt(
            stage=stage.name,
            task=task,
            node=node,
            started=now,
            threads=threads,
            box_seconds=stage.placement.box_seconds(node),
            sources=[self._for(node, stage, *pair) for pair in zip(task.pulls, sources, strict=True)],
            relays=stage.placement.relays if relayed else [],
            keeper=stage.placement.keeper(node) if relayed else None,
            spare=bool(slot.attempts)
            and any(self._world.is_up(other.node.name) for other in slot.attempts)
            and now - (slot.late_since or now) < _WEDGED_AFTER,
            dearness=stage.dearness(task),
            counts=counts,
        )
        stage.trace.retries += counts and slot.tries > 0
        slot.tries += counts
        slot.attempts.append(attempt)
        self._queues.in_flight[node.box] += 1
        return attempt

    def _for(self, node: NodeInfo, stage: StageRun, pull: Pull, source: Source) -> Source:
        """A whole output comes by relay if many need it, and else from a copy on the node's crew, if any."""
        if pull.buckets is not None or len(source.holders) != 1:
            return source
        (slot,) = self._stages[pull.stage].sources(pull)
        if slot.task.count > 1 or pull.among:
            return source
        if pull in stage.shared:
            origin = self._fleet.places.get(source.crews[0], 0)
            return Source(source.holders, source.crews, shared=True, encoded=slot.encoded, origin=origin)
        return self._locations.on_crew(slot, node.crew) or source

    def _review(self, now: float, silent: Collection[str]) -> Iterator[Attempt]:
        """Refuse a job that is stuck, and start late tasks on a second node."""
        for slot in [slot for slot in self._troubled if now - slot.troubled_at > _RECOVERED_AFTER]:
            self._troubled.remove(slot)
            if slot.trouble and slot.recoveries < _MOST_RECOVERIES:  # it runs, or waits for room or inputs
                slot.trouble, slot.overdue, slot.recoveries = None, 0, slot.recoveries + 1
        since, reason = (None if self._wanted.count(State.RUNNING) else self._worst_trouble()) or (now, "")
        if now - since > STUCK_SECONDS:
            raise Stuck(f"gave up after {STUCK_SECONDS:.0f} s: {reason}")
        if self._current.placement.is_levelled and not self._wanted.count(State.QUEUED):
            for slot in self._queues.overtakers(self._wanted.slots(State.RUNNING), self._readers, now):
                yield from self._back_up(slot, (), now)
        if not silent and not any(may_be_late(stage, now) for stage in self._stages.values()):
            return
        running = self._wanted.slots(State.RUNNING)
        for slot in running if silent else ():
            if all(attempt.node.name in silent for attempt in slot.attempts):
                yield from self._back_up(slot, (), now)
        full = {box for box, until in self._full_until.items() if until > now}
        for slot in late_slots(running, now):
            slot.late_since = slot.late_since or now
            yield from self._back_up(slot, full, now)

    def _back_up(self, slot: Slot, full: Collection[str], now: float) -> Iterator[Attempt]:
        if (sources := self._sources(slot, {})) is not None and (node := self._choose(slot, now, full)):
            yield self._start(slot, node, sources, now)

    def _succeed(self, slot: Slot, attempt: Attempt, done: Done, now: float) -> None:
        if slot.report not in (None, done.report):
            raise Error(
                f"{attempt.stage} task {attempt.task.index} gave another answer on {attempt.node.name}"
            )
        self._last_success = now
        if slot.report is None:
            self._last_progress = now
        slot.stage.record(slot, attempt, done, now)
        slot.report, slot.encoded, slot.holders = done.report, done.encoded, [attempt.node.url]
        slot.missed_by.clear()
        self._drop(slot)
        if not self._current.wanted:
            for needless in self._wanted.slots():
                self._drop(needless)

    def _believed(self, slot: Slot, attempt: Attempt, lost: Lost) -> Lost:
        """A holder that is up may only have been busy, and asking again is cheaper than running again."""
        sure = [
            place
            for place in lost.outputs
            if place[2] in slot.unreached or not self._locations.live(place[2])
        ]
        slot.unreached.update(url for *_, url in lost.outputs)
        for place in lost.outputs:
            self._missed_by(place).add(attempt.node.machine)
        return Lost(sure)

    def _missed_by(self, place: Place) -> set[str]:
        stage, index, url = place
        return self._stages[stage].slot(index).missed_by.setdefault(url, set())

    def _blame(self, slot: Slot, attempt: Attempt, lost: Lost, now: float) -> None:
        """Either end may be cut off. If it could be the reader, that moves before any output is given up."""
        own, failed = attempt.node.machine, {url for *_, url in lost.outputs}
        reached = {url for source in attempt.sources for url in source.holders} - failed
        machines = {node.machine for url in reached if (node := self._locations.live(url))}
        has_nowhere_else = own in slot.shunned and not (attempt.spare or slot.attempts)
        is_suspect = (slot.has_failed or machines <= {own}) and not has_nowhere_else
        for place in lost.outputs:
            if is_suspect and self._locations.live(place[2]) and self._missed_by(place) == {own}:
                slot.shunned.add(own)
            else:
                self.lose(*place, now)

    def _uncount(self, slot: Slot, attempt: Attempt) -> None:
        """It computed nothing."""
        slot.tries -= attempt.counts
        slot.stage.trace.retries -= attempt.counts and slot.tries > 0

    def _fail(self, slot: Slot, attempt: Attempt, outcome: Lost | Error, now: float) -> None:
        if isinstance(outcome, Lost):
            self._blame(slot, attempt, outcome, now)
            reason = f"{attempt.node.name} could not pull from {outcome.outputs[0][2]}"
        elif isinstance(outcome, TooLargeForBox):
            self._world.fleet().check_room(slot.stage.name, outcome.memory)
            slot.task = replace(slot.task, memory=max(slot.task.memory, outcome.memory))
            reason = f"the box of {attempt.node.name} has too little memory for it"
        else:
            slot.internal_errors += not isinstance(outcome, Unavailable)
            if isinstance(outcome, BadRequest) or slot.internal_errors >= _INTERNAL_ERRORS:
                raise outcome
            reason = f"{attempt.node.name}: {outcome}"
            if str(outcome) == NO_ROOM:
                self._leave_full_disk(slot, attempt.node.machine)
        # After a first loss the same node is best: it has the other inputs. A second may be its own fault.
        if not isinstance(outcome, Lost) or slot.has_failed:
            slot.resting[attempt.node.name] = now + min(0.25 * slot.tries, 5)
        since, reason = self._note_trouble(slot, reason, now)
        if isinstance(outcome, Lost):  # on busy machines, a task with many inputs often misses one
            since = max(since, self._last_progress)
        # With many tasks or nodes some retry is always running, so `_review` alone would never give up.
        slot.overdue += now - since > STUCK_SECONDS
        if slot.overdue >= _LAST_TRIES and not slot.attempts:
            raise Stuck(f"gave up after {STUCK_SECONDS:.0f} s: {reason}")

    def _leave_full_disk(self, slot: Slot, machine: str) -> None:
        if machine in slot.full_disks or len(slot.full_disks) >= _FULL_DISKS:
            size = sum(stage.output_bytes for stage in self._stages.values())
            raise NoRoom(
                "the nodes have no room on their disks for the job's outputs, which took "
                f"{size / 2**20:,.0f} MiB by the stage {slot.stage.name!r}: free some, add nodes, or "
                "filter out more rows"
            )
        slot.full_disks += (machine,)
        slot.shunned.add(machine)

    def _drop(self, slot: Slot) -> None:
        slot.trouble, slot.node, slot.late_since, slot.overdue = None, None, None, 0
        slot.recoveries = 0
        self._wanted.move(slot, State.IDLE)
        for other in list(slot.attempts):
            self._forget(slot, other)
            self._stops.append(Stop(other))

    def _forget(self, slot: Slot, attempt: Attempt) -> None:
        slot.attempts.remove(attempt)
        self._queues.ended_on(attempt.node.box)

    def _note_trouble(self, slot: Slot, reason: str, now: float) -> tuple[float, str]:
        task = slot.task
        subject = f"{slot.stage.trace.name} task {task.index}"
        if task.partition is not None:
            subject = f"partition {task.partition} (on {', '.join(self._world.holders(task.partition))})"
        slot.trouble = slot.trouble[0] if slot.trouble else now, f"{subject} is out of reach: {reason}"
        slot.troubled_at = now
        self._troubled.add(slot)
        return slot.trouble
