"""Users of annotations, of the jobs that give verdicts and of exports by the nodes."""

import contextlib
import functools
import os
import time

import pyarrow as pa
import pyarrow.parquet as pq

import medoid
from tests.faults import model
from tests.faults.user import JOB_LIMIT, User, outcome, reads_of, until_done

_FIGURES = (
    "snapshot",
    "snapshot_digest",
    "partitions",
    "algorithm",
    "points",
    "rows",
    "kept",
    "rounds",
    "assigned_value",
)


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
        """A match's `against` is [shape, snapshot or None], or [numbers, version] to send."""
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

    def export_by_nodes(self, snapshot, folder, way, request):
        """Run again into the same folder until it is whole. With a `request` it is an "extract"."""
        options, listings = {"snapshot": snapshot} | request, set()

        def look(_=None):
            listings.add(tuple(sorted(os.listdir(folder))) if folder.exists() else ())

        def submit():
            return self.client.submit_export(self.shape.collection, folder, **options)

        @contextlib.contextmanager
        def noting_no_match(reply):
            """The checker holds this refusal against the snapshot's rows."""
            try:
                yield
            except medoid.BadRequest as error:
                if not request or "matches no row" not in str(error):
                    raise
                reply |= {"no_match": True, "published": [each.name for each in folder.glob("*.parquet")]}
            if request:
                reply["reads"] = [["with", *request["with_"].split("@"), None]] if "with_" in request else []

        def attempt():
            fields = {"request": request, "asked": snapshot} if request else {"files": True}
            with (
                self._operation(
                    "extract" if request else "export", snapshot=snapshot, way=way, **fields
                ) as reply,
                noting_no_match(reply),
            ):
                if way == "resumed" and not listings:
                    transfer = submit()
                    while transfer.info.state == "running" and not transfer.info.rows:
                        transfer.poll(0.05)
                    look(transfer.cancel())
                if way == "detached":
                    done = self.client.transfer(submit().id).wait(look)
                else:
                    done = self.client.export(self.shape.collection, folder, progress=look, **options)
                reply |= {"transfer": done.transfer, "listings": list(listings)}
                # A node that was paused may yet make an empty `_unfinished`.
                reply["listing"] = sorted(
                    str(each.relative_to(folder)) for each in folder.rglob("*") if each.is_file()
                )
                table = pq.read_table(folder).rename_columns({"id": "$id"})
                if request:
                    pairs = (
                        self.shape.numbers(table["$id"].to_pylist()).tolist(),
                        table["version"].to_pylist(),
                    )
                    reply |= {
                        "pairs": sorted(map(list, zip(*pairs, strict=True))),
                        "names": table.column_names,
                    }
                else:
                    self._record_rows(reply, table.rename_columns({"vector": "$vector"}))
                    reply["snapshot_digest"] = self._access.digest(folder)
            return reply

        return until_done(attempt)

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
