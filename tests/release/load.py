"""The fault tests' workload, from clients of both releases on the same collections."""

import contextlib
import dataclasses
import itertools
import json
import os
import threading
from collections import Counter
from functools import partial

import numpy as np

import medoid
from medoid.jobs.plan import ALGORITHM_VERSION
from tests.faults import model
from tests.faults.checker import check
from tests.faults.history import Recorder, read_history, succeeded
from tests.faults.tenant import Tenant
from tests.faults.user import JOB_LIMIT, Access, User, until_done
from tests.faults.workload import Workload
from tests.release.earlier import FIRST, LAST, SECOND
from tests.support.cluster import eventually

_SINCE_SECOND = {"candidates_ids", "represent_ids", "avoid", "avoid_threshold"}
_SINCE_FIRST = {"allow_missing_given", "min_gain", "balance", "stratify", "candidates", "represent"}
_FOR_AUTO = {"gamma": 0.3, "threshold": 0.7}
_IMPORTS_WAIT = "an import must wait until the upgrade is finished"


def _as_in_second_release(request):
    plain = {name: value for name, value in request.items() if name not in _SINCE_SECOND}
    if plain.get("candidates") == "@rest" or ("represent" in plain and "candidates" not in plain):
        plain["candidates"] = "true"
    if "columns" in plain:
        plain["columns"] = [name for name in plain["columns"] if name != "vector"]
    return plain


def _as_in_first_release(request):
    plain = {name: value for name, value in request.items() if name not in _SINCE_FIRST}
    plain |= {name: number for name, number in _FOR_AUTO.items() if request.get(name) == "auto"}
    return plain | ({"given": request["given"][:10]} if "given" in request else {})


def excuse_waiting_imports(ops):
    """As the changelog says, imports wait from the last old coordinator to the last old node."""
    steps = [op for op in ops if op["kind"] == "fault" and op["fault"].startswith("upgrade")]
    since = max((op["end"] for op in steps if "coordinator" in op["fault"]), default=0)
    until = max((op["end"] for op in steps if "node" in op["fault"]), default=0)
    for op in ops:
        if op["kind"] == "import" and _IMPORTS_WAIT in op.get("message", "") and since < op["end"] < until:
            op["impatient"] = True


class _User(User):
    def __init__(self, load, release, *arguments):
        super().__init__(*arguments)
        self._load, self._is_old = load, release is not medoid
        self._labels["client"] = "old" if self._is_old else "new"

    def job(self, request, snapshot=None, recompute=False):
        if self._is_old or not self._load.upgraded:
            if self._load.earlier.algorithm <= SECOND.algorithm:
                request = _as_in_second_release(request)
            if self._load.earlier.algorithm == FIRST.algorithm:
                request = _as_in_first_release(request)
        run = partial(super().job, request, snapshot, recompute)
        if "#" not in self.shape.name:
            return run()

        def past_the_upgrade():
            """The checker still judges whether it may have been cancelled."""
            return run() if (reply := run()).get("error") == "Cancelled" else reply

        if recompute:  # a tenant's only job: of three answers, two share a version
            until_done(past_the_upgrade)
        return past_the_upgrade()

    @contextlib.contextmanager
    def _operation(self, kind, **fields):
        with super()._operation(kind, **fields) as reply:
            try:
                yield reply
            except Exception as error:
                # Our client says that this passes if the import is run again. An earlier one says Conflict.
                if self._is_old and kind == "import" and "the upgrade has abandoned import" in str(error):
                    raise medoid.Unavailable(str(error)) from None
                raise

    @contextlib.contextmanager
    def _job_operation(self, request, *arguments, **options):
        with super()._job_operation(request, *arguments, **options) as reply:
            yield reply
            # The result has these figures, and an earlier client no field for them.
            if self._is_old and reply.get("algorithm") == ALGORITHM_VERSION:
                stored = self._load.patient.job(reply["job"]).wait()
                reply["used"]["group_parameters"] = stored.request.group_parameters or ()
                if stored.request.group_parameters:  # it is then shown `auto` for the job's own number
                    hidden = [name for name, value in reply["used"].items() if value == "auto"]
                    reply["used"] |= {name: getattr(stored.request, name) for name in hidden}
                reply["cut_short"] = stored.cut_short
                if self._load.earlier.algorithm <= SECOND.algorithm:
                    reply["near_copies"] = stored.near_copies

    def export_files(self, snapshot):
        """The first release's client cannot."""
        return User.export_files(self._load.user(self.shape, release=medoid), snapshot)


class _Door:
    """An `Access` whose clients are those of one release."""

    def __init__(self, access, release):
        self._access, self._release = access, release
        self.rows, self.digest = access.rows, access.digest

    def client(self, team, **options):
        access = self._access
        return self._release.Client(access._admin.urls, access._tokens[team], access._ca_file, **options)


class Load(Workload):
    """Until `upgraded` is set, new clients use only what the changelog allows during an upgrade."""

    def __init__(self, folder, earlier, old, urls, token, ca_file):
        self._history = folder / "history.jsonl"
        access = Access(urls, token, ca_file)
        super().__init__(Recorder(self._history), access, scale=0.4, pace=0.6, extremes=True)
        self.earlier = earlier
        # Many partitions would only make this slow, and the first release cannot split.
        self.shapes = [each for each in self.shapes if each.partitions < 100 and each == self._possible(each)]
        self._old, self.admin = old, medoid.Client(urls, token, ca_file)
        self.patient = medoid.Client(urls, token, ca_file, patience=JOB_LIMIT)  # it asks during the faults
        self._own = threading.local()
        self.upgraded = False
        self._may_be_cancelled = set()

    def user(self, shape, team=None, patience=None, release=None):
        release = release or getattr(self._own, "release", self._old)
        access = _Door(self._access, release)
        return _User(self, release, self.recorder, shape, access, team or shape.team, patience)

    def tenant(self, number, patience=None):
        shape = model.reused_shape(f"{self._prefix}-reused-{number}")
        return Tenant(self, self._possible(shape), patience)

    def _possible(self, shape):
        splits = self.earlier.algorithm > FIRST.algorithm
        return shape if splits else dataclasses.replace(shape, split_at=None)

    def start(self):
        def act(number, release, role):
            # The first release's client must be upgraded before it uses a name again, as the changelog says.
            self._own.release = medoid if role is None and self.earlier is FIRST else release
            # Our client imports only into a cluster of the last release or of ours.
            must_wait = role is None and self._own.release is medoid and self.earlier is not LAST
            while must_wait and not (self.upgraded or self._stop.wait(0.2)):
                pass
            self._act(number, *role) if role else self._reuse(number, None)

        roles = [(self.write, None, None)] * 2 + [(self.write, None, 0.3)]
        roles += [(self.read, None, None), (self.read, "guests", None), (self.keep_snapshots, None, None)]
        roles += [None]  # one who creates, imports and drops
        for number, each in enumerate(itertools.product([self._old, medoid], roles)):
            self._spawn(act, number, *each)

    def note_stop(self):
        """An upgrade from before the last release cancels the jobs that were running at this point."""
        if self.earlier is not LAST:
            *whole, _ = self._history.read_text().split("\n")  # the last line may be half written
            records = list(map(json.loads, whole))
            jobs = {each["op"] for each in records if each.get("kind") in ("select", "score", "refusal")}
            self._may_be_cancelled = jobs - {each["op"] for each in records if "end" in each}

    def dismiss(self):
        """Or the users of a case that has failed would load the next."""
        self._stop.set()

    def go_on(self, jobs=12):
        """Until so many more jobs have been answered."""
        enough = self._answered() + jobs
        eventually(lambda: self._answered() >= enough, 180, f"{jobs} more jobs")

    def _answered(self):
        return sum(map(len, self._jobs.values()))

    def read_again(self, snapshots):
        for shape, name in snapshots:
            until_done(lambda shape=shape, name=name: self.user(shape).export(name))

    def check_stored_results(self):
        """Whichever release made a result, it reads as it did."""
        names = {shape.name for shape in self.shapes}
        results = [op for op in self._results() if op["collection"] in names]
        for op in results:
            found = self.admin.job(op["job"]).wait()
            for name in ("ids", "gains", "represents", "value", "snapshot_digest", "algorithm"):
                assert getattr(found, name) == op[name], (op["job"], name)
            assert {name: np.asarray(each).tolist() for name, each in found.columns.items()} == op["columns"]
        for op in [op for op in results if op["algorithm"] == self.earlier.algorithm][:12]:
            assert sum(map(len, self.admin.job(op["job"]).assignments())) == op["points"], op["job"]

    def check_history(self, single_faults):
        """Each result must be, bit for bit, what the release that it names gives in process."""
        ops = read_history(self._history)
        for op in ops:
            if op.get("error") == "Cancelled" and op["op"] in self._may_be_cancelled:
                op["error"] = "Unavailable"
        excuse_waiting_imports(ops)
        workers = min(8, len(os.sched_getaffinity(0)))
        report = check(ops, single_faults=single_faults, workers=workers, earlier=self.earlier)
        pairs = Counter((op["client"], op["algorithm"]) for op in self._results())
        print(report, f"results by client and algorithm: {dict(pairs)}", sep="\n")
        assert not report.violations, report
        assert set(pairs) == set(
            itertools.product(["old", "new"], [self.earlier.algorithm, ALGORITHM_VERSION])
        )

    def _results(self):
        ops = read_history(self._history)
        return [op for op in ops if op["kind"] in ("select", "score") and succeeded(op)]
