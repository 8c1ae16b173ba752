"""An eraser whose rows another team has annotated, deduplicated and matched against."""

import dataclasses
import itertools

from tests.faults.curators import Curator
from tests.faults.eraser import PURGED, Eraser
from tests.faults.user import JOB_LIMIT, ending_of, until_done

_OTHER_TEAM = "vision"
_SCORED = list(range(20)) + PURGED


class Redactor(Eraser):
    def __init__(self, workload, shape):
        super().__init__(workload, shape)
        self._probes = dataclasses.replace(shape, name=f"{shape.name}-probes", team=_OTHER_TEAM)
        self._curator = workload.user(shape, _OTHER_TEAM, JOB_LIMIT, Curator)
        self._prober = workload.user(self._probes, None, JOB_LIMIT, Curator)
        self._scores, self._saved, self._turns = f"{shape.name}-scores", [], itertools.count()

    def prepare(self):
        super().prepare()
        self._recorder.note("collection", shape=dataclasses.asdict(self._probes))
        until_done(self._prober.create)
        until_done(lambda: self._prober.insert(list(range(self._probes.rows)), loading=True))
        self._probed = until_done(self._prober.snapshot)["snapshot"]
        until_done(lambda: self._prober.export(self._probed))
        for _ in range(2):
            until_done(lambda: self._prober.job({"objective": "cosine", "ids": [1]}, self._probed, True))
        self._curator.collection.annotate(self._scores)

    def _purge(self, rng):
        curator, turn, holding = self._curator, next(self._turns), self._snapshot()
        for name in self._saved:
            curator.discard(name)
        self._saved = unique, near = [f"{self._shape.name}-{each}-{turn}" for each in ("unique", "near")]
        scores = curator.client.collection(self._scores)
        scores.insert(self._shape.ids(_SCORED), score=turn)
        retired = scores.snapshot(f"turn-{turn}").name
        # The rows to purge are the newest, so they represent others.
        request = {"threshold": 0.8, "prefer": "version", "save_as": unique}
        until_done(lambda: curator.saving("dedup", request, holding))
        request = {"against": [self._shape, holding], "above": 0.5, "save_as": near}
        job = until_done(lambda: self._prober.saving("match", request, self._probed))["job"]
        before = {name: self._read(name)["op"] for name in (self._scores, unique, near)}
        super()._purge(rng)
        for name, op in before.items():
            self._read(name, before=op, erased=PURGED)
        for claim, call in {
            "an annotation's snapshot with purged entries is retired": lambda: scores.describe(retired),
            "a match against purged rows is erased": lambda: curator.client.job(job).wait().to_arrow(),
        }.items():
            until_done(
                lambda claim=claim, call=call: curator.expect(claim, "NotFound", lambda: ending_of(call))
            )

    def _read(self, name, **fields):
        def attempt():
            with self._operation("entries", name=name, **fields) as reply:
                reply["entries"] = self._curator.entries(name, partial=True)
            return reply

        return until_done(attempt)

    def check_restored(self):
        super().check_restored()
        for info in self._curator.client.collections():
            if info.annotates in (self._shape.name, self._probes.name):
                self._read(info.name, erased=PURGED, impatient=True)  # it waits for the unfinished purges
