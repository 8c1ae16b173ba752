"""The workload with annotations, verdicts, and files that the nodes read and write."""

import dataclasses
import functools
import itertools
import random

from tests.faults import model
from tests.faults.curators import Annotator, Curator
from tests.faults.draws import draw_numbers, draw_picking, draw_request
from tests.faults.loader import Loader
from tests.faults.redactor import Redactor
from tests.faults.user import JOB_LIMIT, ending_of, until_done
from tests.faults.workload import Workload

_TEAM = "curators"


class Corpus(Workload):
    """The nodes must have `folder` too."""

    ERASER = Redactor

    def __init__(self, recorder, access, folder, **options):
        super().__init__(recorder, access, **options)
        self._folder, self._names = folder, itertools.count()
        self._kinds = itertools.cycle(["dedup", "match", "downsample"])
        self._notes = {
            shape.name: dataclasses.replace(
                shape, name=f"{shape.name}-notes", team=_TEAM, dim=0, annotates=shape.name, grows_to=0
            )
            for shape in self.shapes[:4]
        }
        self._seen |= {notes.name: {} for notes in self._notes.values()}

    def user(self, shape, team=None, patience=None, kind=None):
        return super().user(shape, team, patience, kind or (Annotator if shape.annotates else None))

    def prepare(self):
        super().prepare()
        self._access.admit(_TEAM, "write")
        self._folder.mkdir(exist_ok=True)
        self._access.allow(self._folder.as_uri(), _TEAM)
        for notes in self._notes.values():
            self.recorder.note("collection", shape=dataclasses.asdict(notes))
            user = self.user(notes)
            until_done(user.create)
            # Some rows have no entry, and some entries no row.
            user.import_files([[number for number in range(notes.rows + 100) if number % 3]])
            self.observe(user, until_done(user.snapshot))

    def start(self, writers=2, readers=1):
        super().start(writers, readers)
        loaded = model.Shape(f"{self._prefix}-loaded", _TEAM, 11_000, 64, 2, traffic=0, split_at=1_500)
        self._spawn(self._repeat, Loader(self, loaded, self._folder / "in"), "loader")
        for number, act in enumerate(
            [self.annotate, self.read_joined, *[self.judge] * 3, self.build_on, self.ship]
        ):
            self._spawn(self._curate, number, act)

    def finish(self, settle=300):
        self.stop()
        for notes in self._notes.values():
            user, seen = self.user(notes), self._seen[notes.name]
            until_done(functools.partial(user.insert, [1]))
            unread = [name for name, is_read in seen.items() if not is_read]
            for name in until_done(user.snapshot)["snapshot"], next(iter(seen)), *unread:
                until_done(functools.partial(user.export, name))
        super().finish(settle)

    def _curate(self, number, act):
        rng = random.Random(f"{self.seed}/curator {number}")
        while True:
            # A job that was given up could rightly take a name later, so none is.
            rest = act(rng, self.user(rng.choice(self.shapes[:4]), _TEAM, JOB_LIMIT, Curator))
            if self._stop.wait(rng.expovariate(self.pace / rest)):
                return

    def annotate(self, rng, curator):
        """One step of a curator, like those below. Each returns the mean rest to take after it."""
        user = self.user(notes := self._notes[curator.shape.name], patience=rng.choice([None, None, 0.3]))
        # Permanent rows keep their lack of an entry, so that every filter matches some.
        numbers = [each for each in draw_numbers(rng, notes) if each % 3 or each >= model.PERMANENT]
        if numbers and rng.random() < 0.75:
            user.insert(numbers)
        elif numbers := [number for number in numbers if number >= model.PERMANENT]:
            user.delete(numbers)
        return 0.3

    def read_joined(self, rng, user):
        request = draw_request(rng, user.shape)
        for name in "candidates", "represent", "candidates_ids", "represent_ids", "exclude":
            request.pop(name, None)  # two filters together might match no row
        request |= {"where": rng.choice(list(model.NOTE_FILTERS))} | self._with(rng, user)
        self._observe_all(user, reply := user.job(request, self._snapshot_or_none(rng, user.shape)))
        if reply.get("reads") and "ids" in reply and rng.random() < 0.4:
            ((_, name, snapshot, _),) = reply["reads"]
            user.job(request | {"with_": f"{name}@{snapshot}"}, reply["snapshot"], recompute=True)
        return 1.0

    def judge(self, rng, user):
        kind, request = self._draw_verdicts(rng, user)
        snapshot = self._snapshot_or_none(rng, user.shape)
        if rng.random() < 0.5:
            self._observe_all(user, user.verdicts(kind, request, snapshot))
            return 1.0
        request["save_as"] = self._new_name()
        reply = {}
        if rng.random() < 0.4:  # the next job must then replace what this one has left
            reply = until_done(lambda: user.saving(kind, request, snapshot, rng.expovariate(1)))
        if "verdicts" not in reply:
            reply = until_done(lambda: user.saving(kind, request, snapshot))
        self._observe_all(user, reply)
        again = functools.partial(user.collection.dedup, 0.9, save_as=request["save_as"])
        user.expect("a saved name is taken", "Conflict", lambda: ending_of(again))
        user.discard(request["save_as"])
        return 1.0

    def build_on(self, rng, user):
        """One job saves its picks, and the next takes them as given."""
        name, snapshot = self._new_name(), self._snapshot_or_none(rng, user.shape)
        request = {"objective": "cosine"} | draw_picking(rng, user.shape, rng.choice([5, 30]))
        request |= {"where": rng.choice(list(model.FILTERS))} if rng.random() < 0.5 else {}
        self._observe_all(user, first := user.job(request | {"save_as": name}, snapshot))
        if "ids" in first:
            until_done(lambda: user.saved_picks(first, name))
            given = {"given": user.shape.numbers(first["ids"]).tolist(), "given_where": "kept", "with_": name}
            user.job(request | given, first["snapshot"])
        user.discard(name)
        return 4.0

    def ship(self, rng, user):
        def recorded(shape):
            return rng.choice([name for name, is_read in self._seen[shape.name].copy().items() if is_read])

        request, notes = {}, self._notes[user.shape.name]
        if rng.random() < 0.4:
            request = {"where": rng.choice([*model.FILTERS, *model.NOTE_FILTERS]), "columns": ["version"]}
            request |= (
                {"with_": f"{notes.name}@{recorded(notes)}"} if request["where"] in model.NOTE_FILTERS else {}
            )
        way = rng.choice(["attended", "detached", "resumed"])
        user.export_by_nodes(recorded(user.shape), self._folder / self._new_name(), way, request)
        return 2.0

    def _draw_verdicts(self, rng, user):
        shape, request = user.shape, {"seed": rng.randrange(1000)}
        if rng.random() < 0.5:
            request["where"] = rng.choice([*model.FILTERS, *model.NOTE_FILTERS])
        if (kind := next(self._kinds)) == "downsample":
            request["keep"] = rng.choice([0.137, 0.613])
        elif kind == "dedup":
            request["threshold"] = rng.choice([0.8, 0.95, 0.999])
            request |= rng.choice([{}, {"prefer": "clicks"}, {"prefer": "note_day"}])
        else:
            request |= rng.choice([{"above": 0.9}, {"below": 0.9}, {"top": rng.choice([1, 50, 5000])}])
            sent = [rng.sample(range(2 * shape.rows), rng.choice([1, 30, 900])), 0]
            is_small = shape.rows <= 5000 and not shape.grows_to
            stored = [shape, rng.choice([None] * is_small + [next(iter(self._seen[shape.name]))])]
            request["against"] = rng.choice([sent, stored])
        needs_notes = request.get("where") in model.NOTE_FILTERS or request.get("prefer") == "note_day"
        return kind, request | (self._with(rng, user) if needs_notes else {})

    def _with(self, rng, user):
        notes = self._notes[user.shape.name]
        return {"with_": "@".join(filter(None, [notes.name, self._snapshot_or_none(rng, notes)]))}

    def _snapshot_or_none(self, rng, shape):
        return rng.choice(list(self._seen[shape.name])) if rng.random() < 0.4 else None

    def _new_name(self):
        return f"{self._prefix}-saved-{next(self._names)}"

    def _observe_all(self, user, reply):
        if "snapshot" in reply:
            self.observe(user, reply)
        shapes = {shape.name: shape for shape in [*self.shapes, *self._notes.values()]}
        for _, name, snapshot, _ in reply.get("reads", ()):
            self.observe(self.user(shapes[name]), {"snapshot": snapshot})
