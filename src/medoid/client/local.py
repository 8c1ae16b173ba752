"""Jobs on rows in this process's memory. They give the same subsets as a cluster with the same partitions."""

import inspect
import logging
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cached_property
from typing import Any, Self, Unpack

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.api.jobs import StageTrace
from medoid.api.refresh import earlier_picks
from medoid.api.results import list_digest, reissued, rescored, result_table, with_public_names
from medoid.client.against import against_digest, rows_to_match
from medoid.client.options import (
    FileOptions,
    IdList,
    Input,
    Options,
    check_names,
    file_options,
    is_table,
    open_files,
    plain,
    scalars_only,
    split_options,
    with_earlier,
    with_subject,
)
from medoid.client.outside import read_set, sources_in
from medoid.client.result import Result
from medoid.client.ticking import ticking
from medoid.client.verdicts import Verdicts
from medoid.errors import BadRequest, Unavailable
from medoid.jobs import local
from medoid.jobs.auto import parameter
from medoid.jobs.kinds import accept, accept_options
from medoid.jobs.match.against import AGAINST, piece_name
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.queries import id_filter
from medoid.jobs.request import REFRESH, SENT_ROWS, filters, is_picking
from medoid.jobs.score.summary import Summary
from medoid.jobs.shares import id_lists
from medoid.jobs.shares.eligible import has_id
from medoid.jobs.tasks import Job, Output, Stage
from medoid.kernels.threads import map_in_threads
from medoid.readers import read_ids
from medoid.readers.files import File
from medoid.readers.in_memory import in_memory, refuse_repeated_ids
from medoid.rows.batches import from_arrays, from_table
from medoid.rows.checks import BadRow, check_rows, infer_schema, with_attributes
from medoid.rows.digest import checksums, rows_digest, total
from medoid.rows.filters import all_of, filter_mask
from medoid.rows.origins import after_write, origins_in, unwritten
from medoid.rows.placement import DEFAULT_PLACEMENT_KEY, arrange, check_partitions, default_partitions
from medoid.rows.schema import ID, VECTOR, Schema, to_matrix
from medoid.rows.vector_shapes import doubts
from medoid.rows.vectors import MAX_DIM

_CHUNK_ROWS = 16_384, 131_072  # the least and the most
_log = logging.getLogger(__name__)

Progress = Callable[[Sequence[StageTrace]], None]


class Points:
    """Rows that are checked and partitioned once, for any number of jobs.

    `vectors` is a 2-D array, with optional `ids` (else row numbers) and `attributes`. Or it is an Arrow
    table, a pandas or polars frame or a Hugging Face data set that holds all three.
    """

    def __init__(
        self,
        vectors: Any,
        ids: Any = None,
        attributes: Mapping[str, Any] | None = None,
        *,
        id_column: str | None = None,
        vector_column: str | None = None,
        partitions: int | None = None,
        placement_key: int | None = DEFAULT_PLACEMENT_KEY,
        threads: int | None = None,
    ) -> None:
        if isinstance(vectors, str | os.PathLike):
            raise BadRequest("to select from files, use medoid.Points.read(path).select(k)")
        if not is_table(vectors):
            if id_column is not None or vector_column is not None:
                raise BadRequest("id_column and vector_column name columns of a table, and this is an array")
            batch = from_arrays(ids, vectors, attributes)
        elif ids is None and attributes is None:
            batch = scalars_only(
                from_table(in_memory(vectors), id_column, vector_column, for_collection=False)
            )
        else:
            raise BadRequest("a table holds its own IDs and attributes; name the IDs with id_column")
        if not len(batch):
            raise BadRequest("there are no vectors")
        if threads is not None and threads < 1:
            raise BadRequest(f"threads must be at least 1, not {threads}")
        self.name = "memory"
        self.threads = threads
        self.id_column = id_column
        self.skipped: list[BadRow] = []
        self.files: list[File] = []
        self._ignored_columns: Sequence[str] = ()
        self._file_options: Mapping[str, Any] = {"id_column": id_column, "vector_column": vector_column}
        self._last: tuple[object, Result] | None = None
        """The latest result, and all that its picks depend on."""
        schema = infer_schema(batch)
        self.partitions = check_partitions(
            default_partitions(len(batch)) if partitions is None else plain(partitions)
        )
        rows = with_attributes(
            check_rows(_in_chunks(batch, self._chunk_rows(len(batch))), schema, self._map), schema
        )
        refuse_repeated_ids(vectors, rows)
        if VECTOR not in getattr(vectors, "column_names", ()):  # files have raised their own
            is_bare = not is_table(vectors) and ids is None and (attributes is None or not len(attributes))
            for doubt in doubts(to_matrix(rows[VECTOR][:MAX_DIM]), len(rows) if is_bare else None):
                _log.warning(doubt)
        self.schema: Schema = after_write(unwritten(schema), schema.attributes, origins_in(rows))
        key = DEFAULT_PLACEMENT_KEY if placement_key is None else plain(placement_key)
        self._rows, self._offsets = arrange(rows, self.partitions, key, self._map)
        if replaced := len(rows) - len(self):
            _log.warning(f"replaced {replaced:,} of {len(rows):,} rows, since a later row has the same ID")

    @classmethod
    def read(cls, paths: Input, *, threads: int | None = None, **options: Unpack[FileOptions]) -> Self:
        """The rows of files or folders, read as an import reads them. Without IDs, rows are numbered."""
        source = open_files(paths, options, row_numbers=True)
        rows, skipped = source.read_all()
        if not len(rows):
            raise BadRequest("the files hold no usable row" + (f"; {skipped[0]}" if skipped else ""))
        partitions, expected = options.get("partitions"), options.get("expected_rows")
        if partitions is None and not expected:
            partitions = source.placing.get("partitions")
        if partitions is None:
            partitions = default_partitions(expected or source.expected_rows)
        key = (source.placing | file_options(options)).get("placement_key")
        points = cls(rows, partitions=partitions, placement_key=key, threads=threads)
        points.name, points.skipped, points.id_column = "files", list(skipped), source.id_column
        points.files, points._file_options = source.files_read, options
        points._ignored_columns = source.ignored_columns
        return points

    def __len__(self) -> int:
        return self._rows.num_rows

    def select(
        self,
        k: int | None = None,
        *,
        timeout: float | None = None,
        progress: Progress | None = None,
        **options: Unpack[Options],
    ) -> Result:
        """The k points that best represent all."""
        return self._result("select", with_subject(options, k=k), _Trace(progress, timeout))

    def score(
        self,
        ids: IdList,
        *,
        timeout: float | None = None,
        progress: Progress | None = None,
        **options: Unpack[Options],
    ) -> Result:
        """The exact value of any subset, and each point's gain in the given order."""
        return self._result("score", with_subject(options, ids=ids), _Trace(progress, timeout))

    def assignments(self, ids: IdList, **options: Unpack[Options]) -> pa.Table:
        """Each point's representative among `ids`, and their similarity. The options are their job's."""
        _, output = self._run(*self._job("assign", with_subject(options, ids=ids)), _Trace(None, None))
        return with_public_names(output.table).replace_schema_metadata(None)

    def dedup(self, threshold: float, *, prefer: str | None = None, **options: Any) -> Verdicts:
        """Drop near copies: every row is kept, or has a kept row with a cosine of at least `threshold`.

        The other options, here and below, are `where`, `seed`, `timeout` and `progress`.
        """
        return self._verdicts("dedup", {"threshold": threshold, "prefer": prefer}, {}, options)

    def downsample(self, keep: float | str, **options: Any) -> Verdicts:
        """Keep so many rows, or a share such as "30%" or 0.3, that represent all rows well."""
        return self._verdicts("downsample", {"keep": keep}, {}, options)

    def match(
        self,
        against: Any,
        *,
        above: float | None = None,
        below: float | None = None,
        top: int | None = None,
        **options: Any,
    ) -> Verdicts:
        """Each row's nearest in files, an array or a table, if it passes."""
        pieces = {piece_name(0): rows_to_match(against, self.schema, self._file_options)}
        return self._verdicts("match", {"above": above, "below": below, "top": top}, pieces, options)

    def _verdicts(
        self, kind: str, own: Mapping[str, Any], pieces: dict[str, pa.Table], options: Mapping[str, Any]
    ) -> Verdicts:
        check_names(options, ("where", "seed", "timeout", "progress"))
        trace = _Trace(options.get("progress"), options.get("timeout"))
        job, _ = self._job(kind, {name: options[name] for name in options.keys() & {"where", "seed"}})
        own = {name: plain(value) for name, value in own.items()}
        job, output = self._run(replace(job, options=accept_options(own, kind, self.schema)), pieces, trace)
        figures = Verdicts(
            job=f"local-{secrets.token_hex(6)}",
            kind=kind,
            collection=self.name,
            snapshot="local",
            snapshot_digest=self._digest,
            algorithm=ALGORITHM_VERSION,
            partitions=self.partitions,
            request={"where": job.request.where, **job.options},
            seed=job.request.seed,
            parts=1,
            against_digest=against_digest(pieces[piece_name(0)]) if pieces else None,
            seconds=time.monotonic() - trace.began,
            trace=trace.stages,
            **msgspec.msgpack.decode(output.report),
        )
        return Verdicts.over(msgspec.json.encode(figures), [output.table].copy)

    def _result(self, kind: str, options: Mapping[str, Any], trace: "_Trace") -> Result:
        options, earlier = with_earlier(options)
        if options.get("refresh") and not earlier:
            raise BadRequest(f"there is no file {options['refresh']!r}: only a cluster knows a job by its ID")
        if "with_" in options and earlier:
            raise BadRequest("the earlier job read annotations, so only a cluster can refresh it")
        (job, lists), last, name = self._job(kind, options), self._last, f"local-{secrets.token_hex(6)}"
        digests = {name: list_digest(ids) for name, ids in lists.items() if not name.startswith(AGAINST)}
        columns, has_sets = job.request.columns, len(digests) < len(lists)
        if earlier:
            lists[REFRESH] = earlier_picks(earlier.ids, earlier.gains, earlier.represents, self.schema)
        question = object() if has_sets else (replace(job.request, columns=()), digests, lists.get(REFRESH))
        if is_picking(job.request) and last and last[0] == question and last[1].request.columns != columns:
            job = replace(job, kind="score", request=replace(last[1].request, columns=columns))
            picks = last[1].to_arrow()
            table = rescored(picks, self._run(job, lists | {"ids": picks["id"]}, trace)[1], self.schema)
            table = reissued(table, job=name, seconds=time.monotonic() - trace.began, trace=trace.stages)
        else:
            job, output = self._run(job, lists, trace)
            table = result_table(
                job,
                output.table,
                msgspec.msgpack.decode(output.report, type=Summary),
                job_id=name,
                collection=self.name,
                snapshot="local",
                snapshot_digest=self._digest,
                algorithm=ALGORITHM_VERSION,
                lists=digests,
                seconds=time.monotonic() - trace.began,
                trace=trace.stages,
            )
        given_where = all_of(plain(options.get("given_where")))
        given_list = options.get("given") is not None if given_where else None
        table = reissued(table, given_where=given_where, given_list=given_list)
        self._last = question, (result := Result.of_job(table))
        return result.announced()

    def read_ids(self, path: str) -> pa.ChunkedArray:
        """The IDs in a file, as the options that take a list read it."""
        taken = [] if self.id_column is None else [self.id_column]
        others = {*self.schema.attributes, *self._ignored_columns}
        return read_ids(path, self.schema.id_type, self.id_column, others, taken)

    def _job(self, kind: str, options: Mapping[str, Any]) -> tuple[Job, dict[str, pa.Array]]:
        sources = sources_in(options)
        request, several = split_options(
            {**options, **dict.fromkeys(sources, SENT_ROWS)}, self.schema, self.read_ids
        )
        if (passing := all_of(plain(options.get("given_where")))) is not None:
            given = self._rows[ID].filter(filter_mask(passing, self._rows, self.schema)).combine_chunks()
            id_filter.check_count(len(given), passing)
            several.setdefault("given", []).append(given)
        for ids, refusal in id_lists.that_must_match(request, several):
            if not has_id(self._rows, pa.chunked_array([ids])).any():
                raise refusal
        lists = {name: id_lists.union(each) for name, each in several.items()}
        for expression in filters(request):  # with the rows at hand, a refusal can name the value at fault
            filter_mask(expression, self._rows, self.schema)
        request, rows = accept(request, kind, self.schema, lists), tuple(np.diff(self._offsets).tolist())
        for role in (role for role in sources if getattr(request, role)):
            lists[piece_name(0, role)] = read_set(role, sources[role], self.schema, self._file_options)
        return Job(kind=kind, request=request, schema=self.schema, rows=rows), lists

    def _run(self, job: Job, lists: Mapping[str, pa.Array], trace: "_Trace") -> tuple[Job, Output]:
        """The job, with a number in place of `auto`, and its output."""

        def share(partition: int) -> pa.Table:
            trace.check_time()
            return self._rows.slice(self._offsets[partition], job.rows[partition])

        def run(job: Job) -> Output:
            attachments = {name: ids if is_table(ids) else pa.table({ID: ids}) for name, ids in lists.items()}
            return local.run(job, share, attachments, self.threads, trace.begin_stage, trace.end_task)

        with ticking(trace.show):
            if parameter.is_auto(job.request):
                found = run(replace(job, kind="spacing"))
                job = replace(job, request=parameter.with_number(job.request, found.report))
            output = run(job)
            trace.end_stage()
        return job, output

    @cached_property
    def _digest(self) -> str:
        """As a cluster's snapshot of the same rows would have."""
        partitions = len(self._offsets) - 1
        step = self._chunk_rows(len(self))
        parts = (self._rows.slice(start, step) for start in range(0, len(self), step))
        return rows_digest(
            self.schema, partitions, len(self), total(np.concatenate(self._map(checksums, parts)))
        )

    def _chunk_rows(self, rows: int) -> int:
        """One chunk for each thread. With more, many threads mostly pass the interpreter's lock around."""
        return int(np.clip(-(-rows // (self.threads or local.usable_cores())), *_CHUNK_ROWS))

    def _map(self, work: Callable[..., Any], *columns: Iterable[Any]) -> list[Any]:
        calls = list(zip(*columns, strict=True))
        threads = min(self.threads or local.usable_cores(), len(calls) or 1)
        return map_in_threads(lambda arguments: work(*arguments), calls, threads)


def _in_chunks(batch: pa.Table, step: int) -> pa.Table:
    """So that threads can share its vectors."""
    place = batch.column_names.index(VECTOR)
    parts = (batch[place].slice(start, step) for start in range(0, len(batch), step))
    return batch.set_column(
        place, batch.field(place), pa.chunked_array([c for part in parts for c in part.chunks])
    )


class _Trace:
    """Times the stages of one job, and ends it when its time is up."""

    def __init__(self, progress: Progress | None, timeout: float | None) -> None:
        if timeout is not None and not timeout > 0:
            raise BadRequest(f"timeout must be above 0, not {timeout}")
        self.stages: list[StageTrace] = []
        self.began = self._stage_began = time.monotonic()
        self._cpu = time.process_time()
        self._progress = progress or (lambda stages: None)
        self._timeout = timeout
        self._lock = threading.RLock()

    def begin_stage(self, stage: Stage) -> None:
        with self._lock:
            self.end_stage()
            self.stages.append(StageTrace.of(stage))
            self._progress(self.stages)

    def end_task(self) -> None:
        with self._lock:  # a stage is shown as done only once it has ended
            self.stages[-1].done = min(self.stages[-1].done + 1, self.stages[-1].tasks - 1)

    def show(self) -> None:
        with self._lock:
            if self.stages and self.stages[-1].done < self.stages[-1].tasks:
                self.stages[-1].seconds = time.monotonic() - self._stage_began
                self._progress(self.stages)

    def end_stage(self) -> None:
        self.check_time()
        with self._lock:
            now, cpu = time.monotonic(), time.process_time()
            if self.stages:
                last = self.stages[-1]
                last.done, last.seconds, last.cpu_seconds = (
                    last.tasks,
                    now - self._stage_began,
                    cpu - self._cpu,
                )
                self._progress(self.stages)
            self._stage_began, self._cpu = now, cpu

    def check_time(self) -> None:
        if self._timeout is not None and time.monotonic() - self.began > self._timeout:
            raise Unavailable(f"the job did not finish within its time-out of {self._timeout:g} s")


def select(
    vectors: Any,
    k: int | None = None,
    *,
    ids: Any = None,
    attributes: Mapping[str, Any] | None = None,
    id_column: str | None = None,
    vector_column: str | None = None,
    partitions: int | None = None,
    placement_key: int = DEFAULT_PLACEMENT_KEY,
    threads: int | None = None,
    timeout: float | None = None,
    progress: Progress | None = None,
    **options: Unpack[Options],
) -> Result:
    """The k points that best represent `vectors`, picked in this process. See Points for the inputs."""
    points = Points(
        vectors,
        ids,
        attributes,
        id_column=id_column,
        vector_column=vector_column,
        partitions=partitions,
        placement_key=placement_key,
        threads=threads,
    )
    return points.select(k, timeout=timeout, progress=progress, **options)


def dedup(vectors: Any, threshold: float, **options: Any) -> Verdicts:
    """`Points(vectors).dedup(threshold)`, with the options of both."""
    return _points_of(vectors, options).dedup(threshold, **options)


def downsample(vectors: Any, keep: float | str, **options: Any) -> Verdicts:
    """`Points(vectors).downsample(keep)`, with the options of both."""
    return _points_of(vectors, options).downsample(keep, **options)


def match(vectors: Any, against: Any, **options: Any) -> Verdicts:
    """`Points(vectors).match(against)`, with the options of both."""
    return _points_of(vectors, options).match(against, **options)


def _points_of(vectors: Any, options: dict[str, Any]) -> Points:
    """It takes its own options away."""
    own = options.keys() & inspect.signature(Points).parameters
    return Points(vectors, **{name: options.pop(name) for name in own})
