"""What a user of one collection does, through the real client, with every call recorded."""

import contextlib
import functools
import os
import secrets
import tempfile
import time

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import medoid
from medoid.client.discovery import connect
from medoid.client.streams import download
from medoid.client.transport import path_of
from tests.faults.draws import draw_request
from tests.faults.model import ATTRIBUTES, OUTSIDE_SETS, PERMANENT, fingerprint
from tests.faults.routes import routes_of

JOB_LIMIT = 600  # seconds after which an accepted job counts as stuck
_RESULT_FIELDS = (
    *("snapshot", "snapshot_digest", "partitions", "k", "points", "rounds", "value", "given_value"),
    *("ids", "gains", "represents", "certified_share", "algorithm"),
)


class JobStuck(Exception):
    pass


class InterruptedExport(Exception):
    pass


class Access:
    """The way into a cluster, given an admin's token. Without arguments, the one that `medoid` finds."""

    def __init__(self, urls=None, token=None, ca_file=None):
        self._ca_file = ca_file or os.environ.get("MEDOID_CA")
        self._admin = connect(urls, token, self._ca_file)
        self._tokens = {}

    def admit(self, team, role):
        self._tokens[team] = self.issue(team, role)["token"]

    def issue(self, team, role, **options):
        asked = {"team": team, "role": role, "request_id": secrets.token_hex(12)}
        return self._admin.call("POST", "/v1/tokens", message=asked, **options)

    def revoke(self, token_id):
        return self._admin.call("DELETE", path_of("tokens", token_id))["revoked"]

    def allow(self, location, team):
        self._admin.call("POST", "/v1/locations", message={"urls": [location], "team": team, "write": True})

    def disallow(self, location, team):
        self._admin.call("POST", "/v1/locations/revoke", message={"urls": [location], "team": team})

    def token(self, team):
        return self._tokens[team]

    def each_door(self, token):
        """For each coordinator, an impatient client that knows no other."""
        return [medoid.Client([url], token, self._ca_file, patience=0.3) for url in self._admin.urls]

    def client(self, team, **options):
        return self.client_with(self._tokens[team], **options)

    def client_with(self, token, **options):
        return medoid.Client(self._admin.urls, token, self._ca_file, **options)

    def rows(self, collection, snapshot):
        path = path_of("collections", collection, "snapshots", snapshot, "rows")
        return pa.concat_tables(download(self._admin, path))

    def digest(self, folder):
        """That an import of the files would have."""
        return medoid.Points.read(folder, threads=1).select(1).snapshot_digest


class User:
    """Each method returns its recorded reply, which has an `error` if the call failed."""

    def __init__(self, recorder, shape, access, team, patience=None):
        self.recorder, self.shape = recorder, shape
        self.client = access.client(team, **({"patience": patience} if patience else {}))
        self._access = access
        self._collection, self._may_exist, self.last_result = None, False, None
        impatient = patience is not None and patience < JOB_LIMIT
        self._labels = {"collection": shape.name} | ({"impatient": True} if impatient else {})

    @property
    def collection(self):
        self._collection = self._collection or self.client.collection(self.shape.collection)
        return self._collection

    def _operation(self, kind, **fields):
        return self.recorder.operation(kind, **self._labels, **fields)

    def create(self):
        shape, options = self.shape, ("id_type", "vector_type", "partitions", "split_at")
        # Only an earlier attempt of unknown outcome can excuse a name that is taken.
        with self._operation("create") as reply, contextlib.suppress(*[medoid.Conflict] * self._may_exist):
            self._may_exist = True
            self._collection = self.client.create_collection(
                shape.collection,
                shape.dim,
                attributes=ATTRIBUTES,
                **{key: getattr(shape, key) for key in options if getattr(shape, key)},
            )
        return reply

    def drop(self):
        with self._operation("drop") as reply:
            _once_idle(self.collection.drop)
        return reply

    def listing(self):
        with self._operation("listing") as reply:
            reply["snapshots"] = [info.name for info in self.collection.snapshots()]
            reply["imports"] = [info.import_id for info in self.collection.imports()]
        return reply

    def import_files(self, files):
        """Run an import until it is finished. Each list of numbers is a file."""

        def attempt():
            with self._operation("import") as reply:
                reply["rows"] = self.client.import_files(self.shape.collection, folder).rows
            return reply

        with tempfile.TemporaryDirectory() as folder, self.importing(files) as writes:
            for place, (numbers, write) in enumerate(zip(files, writes, strict=True)):
                pq.write_table(self.table(self.shape.make(numbers, write["op"])), f"{folder}/{place}.parquet")
            until_done(attempt)

    @contextlib.contextmanager
    def importing(self, files):
        """The block finishes one import of these lists of numbers. It gets each one's reply."""
        with contextlib.ExitStack() as stack:
            writes = []
            for numbers in files:
                whole = {"part_of": writes[0]["op"]} if writes else {}
                writes.append(
                    stack.enter_context(self._operation("insert", numbers=numbers, loading=True, **whole))
                )
            writes[0]["part_of"] = writes[0]["op"]
            yield writes

    def insert(self, numbers, **labels):
        """The rows' version is the operation's number."""
        with self._operation("insert", numbers=numbers, **labels) as reply:
            reply["rows"] = self._send(self.shape.make(numbers, reply["op"]))
        return reply

    def _send(self, rows):
        return self.collection.insert(self.shape.ids(rows.numbers), rows.vectors, **rows.attributes())

    def table(self, rows):
        vectors = pa.FixedSizeListArray.from_arrays(rows.vectors.ravel(), self.shape.dim)
        return pa.table({"id": self.shape.ids(rows.numbers), "vector": vectors, **rows.attributes()})

    def delete(self, numbers, find_snapshots=False):
        with self._operation("delete", numbers=numbers) as reply:
            self.collection.delete(self.shape.ids(numbers), find_snapshots=find_snapshots)
        return reply

    def snapshot(self, name=None, partial=False, **labels):
        with self._operation("snapshot", name=name, **labels) as reply:
            info = self.collection.snapshot(name or f"s{reply['op']}", **{"partial": True} if partial else {})
            reply |= {"snapshot": info.name, "rows": info.rows, "snapshot_digest": info.digest}
            reply["partitions"] = info.partitions
        return reply

    def delete_snapshot(self, name, may_be_busy=False):
        with self._operation("delete_snapshot", snapshot=name) as reply:
            delete = functools.partial(self.collection.delete_snapshot, name)
            _once_idle(delete) if may_be_busy else delete()
        return reply

    def export(self, snapshot):
        with self._operation("export", snapshot=snapshot) as reply:
            self._record_rows(reply, self._access.rows(self.shape.collection, snapshot))
        return reply

    def export_files(self, snapshot, interrupted=False):
        """`medoid export`, run again into the same folder until it is whole."""

        def interrupt(state):
            if 2 * state.rows > state.expected_rows:
                raise InterruptedExport

        def attempt():
            with self._operation("export", snapshot=snapshot, files=True) as reply:
                if interrupted:
                    with contextlib.suppress(InterruptedExport):
                        export(progress=interrupt)
                export()
                self._record_rows(
                    reply, pq.read_table(folder).rename_columns({"id": "$id", "vector": "$vector"})
                )
                reply["snapshot_digest"] = self._access.digest(folder)
            return reply

        with tempfile.TemporaryDirectory() as folder:
            export = functools.partial(self.client.export, self.shape.collection, folder, snapshot=snapshot)
            return until_done(attempt)

    def _record_rows(self, reply, table):
        numbers = self.shape.numbers(table["$id"].to_pylist())
        order = np.argsort(numbers)
        table = table.take(order)
        vectors = table["$vector"].combine_chunks().flatten().to_numpy()
        reply |= {"rows": len(table), "fingerprint": fingerprint(vectors, table)}
        self.recorder.rows(reply["op"], self.shape.name, numbers[order], table["version"].to_numpy())

    def job(self, request, snapshot=None, recompute=False, progress=None, timeout=None, asks_early=False):
        """Select or, if the request has `ids`, score. Its lists hold row numbers.

        If it is a bad request, the operation becomes a "refusal", which the checker must find to be due.
        """
        with self._job_operation(request, snapshot, recompute) as reply:
            job = None
            try:
                job = self._submit(request, snapshot=snapshot, recompute=recompute, timeout=timeout)
                if asks_early:
                    reply["early"] = job.picks(JOB_LIMIT)
                self.last_result = _record_result(reply, job, progress)
            except Exception as error:
                if type(error).__name__ != "BadRequest":  # of any release's client
                    raise
                if job:
                    (info,) = (each for each in self.collection.snapshots() if each.name == job.info.snapshot)
                    reply |= {
                        "snapshot": info.name,
                        "snapshot_digest": info.digest,
                        "partitions": info.partitions,
                        "reads": reads_of(job.info),
                    }
                reply |= {"kind": "refusal", "reason": str(error)}
        return reply

    def answered(self, rng, snapshot):
        """A random request that has a result, and its reply. Those before it were refused."""
        while True:
            request = draw_request(rng, self.shape)
            if "ids" in (reply := until_done(functools.partial(self.job, request, snapshot))):
                return request, reply

    def read_again(self, job_id, request, snapshot):
        """A stored result, with its assignments."""
        with self._job_operation(request, snapshot, recompute=False) as reply:
            job = self.client.job(job_id)
            _record_result(reply, job)
            table = pa.concat_tables(job.assignments()).to_pydict()
            pairs = zip(table["id"], table["representative"], strict=True)
            reply["assigned"] = sorted(
                self.shape.numbers(ids).tolist() for ids in pairs if ids[1] is not None
            )
        return reply

    def cancel(self, request, snapshot, after):
        """However the race ends, the job must stay as the reply to `cancel` says."""

        def stays():
            job = self._submit(request, snapshot=snapshot, recompute=True)
            time.sleep(after)
            state = job.cancel().state
            time.sleep(after)
            return state in ("cancelled", "done", "refused") and job.poll().state == state

        return self.expect("a cancelled job has ended for good", True, stays)

    def expect(self, claim, expected, look):
        with self._operation("expect", claim=claim, expected=expected) as reply:
            reply["found"] = look()
        return reply

    def _job_operation(self, request, snapshot, recompute):
        kind = "score" if "ids" in request else "select"
        return self._operation(kind, request=request, asked=snapshot, recompute=recompute)

    def _submit(self, request, **more):
        options = as_options(self.shape, request) | more
        if "refresh_by" in options:
            options["refresh"] = options.pop("refresh_by")
        if "ids" in options:
            return self.collection.submit_score(options.pop("ids"), **options)
        return self.collection.submit(options.pop("k"), **options)


def _record_result(reply, job, progress=None):
    reply["job"] = job.id
    reply |= fields_of(result := outcome(job, progress))
    return result


def fields_of(result):
    """What a history records of it."""
    reply = {name: getattr(result, name) for name in _RESULT_FIELDS}
    reply["columns"] = {name: np.asarray(values).tolist() for name, values in result.columns.items()}
    reply["near_copies"] = getattr(result, "near_copies", None)  # earlier releases have none
    reply["cut_short"] = getattr(result, "cut_short", None)
    reply |= {name: getattr(result, name, None) for name in ("unchanged", "ran_cold")}
    reply["used"] = used_by(result)
    reply["stages"] = [[stage.name, stage.round, stage.retries] for stage in result.trace]
    reply["routes"] = routes_of(result.trace)
    reply["reads"] = reads_of(result)
    return reply


def used_by(result):
    own = getattr(result.request, "group_parameters", ()) or ()
    return {"gamma": result.request.gamma, "threshold": result.request.threshold, "group_parameters": own}


def reads_of(result):
    """The other snapshots that a job has read."""
    cited = getattr(result, "reads", None) or ()
    return [[each.role, each.collection, each.snapshot, each.digest] for each in cited]


def ending_of(call, *arguments):
    """The name of the refusal, or None if there is none."""
    try:
        call(*arguments)
    except medoid.BadRequest as error:
        return type(error).__name__
    return None


def until_done(call, deadline=None):
    deadline = deadline or time.monotonic() + JOB_LIMIT
    while "error" in (reply := call()):
        if time.monotonic() > deadline or reply["error"] not in ("Unavailable", "Busy"):
            raise RuntimeError(f"the cluster does not serve: {reply}")
        time.sleep(1)
    return reply


def _once_idle(call):
    """A submit that was given up may have started a job, which rightly holds this off."""
    deadline = time.monotonic() + JOB_LIMIT
    while True:
        try:
            return call()
        except medoid.Conflict as error:
            if "is running on" not in str(error) or time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def as_options(shape, request):
    lists = {
        name: shape.ids(request[name])
        for name in ("ids", "given", "exclude", "candidates_ids", "represent_ids")
        if name in request
    }
    lists |= {name: shape.outside(*request[name]) for name in OUTSIDE_SETS if name in request}
    if "refresh" in request:
        lists["refresh"] = msgspec.json.decode(request["refresh"], type=medoid.Result)
    # Lists to exclude are drawn blindly. One with a permanent row must pass without the option.
    may_miss = "exclude" in request and min(request["exclude"]) >= PERMANENT
    return request | lists | ({"allow_unmatched_exclude": True} if may_miss else {})


def outcome(job, progress):
    """An accepted job must end, so losing touch with the cluster is no reason to stop waiting."""
    deadline = time.monotonic() + JOB_LIMIT
    while time.monotonic() < deadline:
        try:
            return job.wait(timeout=deadline - time.monotonic(), progress=progress)
        except medoid.Unavailable:
            if job.info.state in ("refused", "cancelled"):
                raise
            time.sleep(0.5)
    raise JobStuck(f"{job.info}")
