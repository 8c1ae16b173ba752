"""Users of annotations and of the jobs that give verdicts, with every call recorded."""

import functools
import time

import pyarrow as pa

import medoid
from tests.faults import model
from tests.faults.user import JOB_LIMIT, User, outcome, reads_of, until_done

_FIGURES = "snapshot", "snapshot_digest", "partitions", "algorithm", "points", "rows", "kept", "rounds"


class Annotator(User):
    """Its collection is an annotation, whose entries have a row's attributes under other names."""

    def create(self):
        with self._operation("create") as reply:
            parent = self.client.collection(self.shape.annotates)
            self._collection = parent.annotate(self.shape.collection, model.as_notes(model.ATTRIBUTES))
        return reply

    def _send(self, rows):
        return self.collection.insert(self.shape.ids(rows.numbers), **model.as_notes(rows.attributes()))

    def table(self, rows):
        return pa.table({"id": self.shape.ids(rows.numbers), **model.as_notes(rows.attributes())})

    def _record_rows(self, reply, table):
        table = table.rename_columns([name.removeprefix(model.NOTE) for name in table.column_names])
        table = table.select(["$id", *model.ATTRIBUTES])
        vectors = pa.array([[]] * len(table), pa.list_(pa.float32()))
        super()._record_rows(reply, table.append_column("$vector", vectors))


class Curator(User):
    """A request may also have `with_`, `save_as` and `given_where`. `given` is then whom that must match."""

    def _submit(self, request, **more):
        return super()._submit(
            {
                name: value
                for name, value in request.items()
                if name != "given" or "given_where" not in request
            },
            **more,
        )

    def verdicts(self, kind, request, snapshot=None, cancel_after=None):
        """`dedup` or `match`. `against` is [shape, snapshot or None], or [numbers, version] to send."""
        with self._operation(kind, request=_recorded(request), asked=snapshot, recompute=False) as reply:
            options, other = dict(request), self.shape
            if kind == "match":
                first, second = request["against"]
                if isinstance(first, model.Shape):
                    other, options["against"] = first, "@".join(filter(None, [first.collection, second]))
                else:
                    options["against"] = self.table(self.shape.make(first, second)).select(["id", "vector"])
            job = getattr(self.collection, f"submit_{kind}")(snapshot=snapshot, **options)
            reply["job"], reply["glimpses"] = job.id, []
            if cancel_after is not None:
                time.sleep(cancel_after)
                if job.cancel().state == "cancelled":
                    reply["kind"] = "cancelled"
                    return reply
            watch = functools.partial(self._glimpse, request.get("save_as"), reply["glimpses"])
            found = outcome(job, watch if "save_as" in request else None)
            reply |= {name: getattr(found, name) for name in _FIGURES} | {"reads": reads_of(found)}
            reply["verdicts"] = self._as_numbers(list(found.tables()), other)
            if "save_as" in request:
                reply["saved"] = self.entries(request["save_as"], other)
        return reply

    def saving(self, kind, request, *arguments):
        """`verdicts` for `until_done`. An attempt whose outcome is unknown may have taken the name."""
        if "error" in (reply := self.verdicts(kind, request, *arguments)):
            self.discard(request["save_as"])
        return reply

    def _glimpse(self, name, glimpses, _):
        """The rows of any snapshot that can be had while the job is saving."""
        try:
            glimpses.append(self.client.collection(name).snapshot().rows)
        except (medoid.NotFound, medoid.Conflict, medoid.Unavailable):
            return

    def saved_picks(self, result, name):
        with self._operation("saved", of=result["op"]) as reply:
            reply["saved"] = self.entries(name)
        return reply

    def entries(self, name, other=None, partial=False):
        """An annotation's, as they are now."""
        annotation = self.client.collection(name)
        tables = annotation.read_rows(annotation.snapshot(partial=partial).name)
        return self._as_numbers([each.rename_columns({"$id": "id"}) for each in tables], other or self.shape)

    def _as_numbers(self, tables, other):
        if not sum(map(len, tables)):
            return {"id": []}
        columns = pa.concat_tables(tables).to_pydict()
        columns.pop("$vector", None)
        for name in columns.keys() & {"id", "representative", "nearest"}:
            columns[name] = (other if name == "nearest" else self.shape).numbers(columns[name]).tolist()
        return columns

    def discard(self, name):
        """An annotation, if there is one. Another user's job may be reading it."""

        def attempt():
            with self._operation("discard", name=name) as reply:
                deadline = time.monotonic() + JOB_LIMIT
                while name in [each.name for each in self.client.collections()]:
                    try:
                        self.client.drop_collection(name)
                    except medoid.Conflict as error:
                        if "is running" not in str(error) or time.monotonic() > deadline:
                            raise
                        time.sleep(0.5)
            return reply

        until_done(attempt)


def _recorded(request):
    first, second = request.get("against", (None, None))
    return request | {"against": [first.name, second]} if isinstance(first, model.Shape) else request
