"""What `select` and `score` return."""

import io
import logging
import math
from collections.abc import Iterable
from typing import Any, BinaryIO, Self

import msgspec
import pyarrow as pa
import xxhash

from medoid.api import jobs
from medoid.api.locations import local_path
from medoid.api.results import json_values, list_size, read_result, reissued, to_json
from medoid.client.pages import write_page
from medoid.client.writers import PathLike, write_tables
from medoid.errors import BadRequest
from medoid.exporting.stores import is_remote
from medoid.jobs.request import allotted_by, has_target
from medoid.jobs.score.projection import MAP_PICKS
from medoid.jobs.score.summary import Examples
from medoid.readers.files import find_files, shown

_PICKS = b"medoid.picks"
_CHANGED = "was changed after medoid wrote it, so its figures no longer hold"
_log = logging.getLogger(__name__)


def _opened(path: PathLike) -> BinaryIO:
    if not is_remote(path):
        return open(local_path(path), "rb")
    found = find_files(path)
    if len(found) != 1 or found[0].is_folder:
        raise BadRequest(f"{shown(path)} is not one file")
    (file,) = found[0].files
    return io.BytesIO(file.first(file.size))


def _adds_up(result: jobs.Result) -> bool:
    """Whether the picks fit the figures. A file of release 0.3.0 or earlier has no digest of them."""
    request, picks = result.request, len(result.ids)
    given = list_size(result.lists["given"]) if "given" in result.lists else 0
    limited = (
        request.min_gain or request.avoid or request.avoid_from or allotted_by(request) or has_target(request)
    )
    counts = [sum(group.picks for group in groups) for groups in result.groups.values()]
    least = result.k if not request.k else 0 if limited else min(result.k, result.points - given)
    return (
        math.isclose(result.value, math.fsum([result.given_value, *result.gains]), rel_tol=1e-12)
        and set(counts) <= {picks}
        and least <= picks <= result.k
        and len(result.map.picks) in (0, min(picks, MAP_PICKS))
    )


class Result(jobs.Result, dict=True):
    """The picks, best first, with their exact value and all that is needed to run the job again."""

    @classmethod
    def from_arrow(cls, table: pa.Table) -> Self:
        """The inverse of `to_arrow`. It also reads a table that was saved as Parquet."""
        if _PICKS not in table.schema.metadata:
            # It may have been sorted, and an example names its pick only by its place in the list.
            table = reissued(table, examples=Examples())
        return cls.of_job(table)

    @classmethod
    def of_job(cls, table: pa.Table) -> Self:
        """From a table that has come straight from its job."""
        result = read_result(table, cls)
        # Arrow hands the metadata on to a table that is filtered or sorted, for which the figures are wrong.
        picks = xxhash.xxh3_64_hexdigest(to_json([result.ids, result.gains, result.represents])).encode()
        if table.schema.metadata.get(_PICKS, picks) != picks:
            raise BadRequest(f"the table {_CHANGED}")
        vars(result)["table"] = table.replace_schema_metadata(table.schema.metadata | {_PICKS: picks})
        return result

    @classmethod
    def read(cls, path: PathLike) -> Self:
        """A result that `write` saved as .parquet."""
        import pyarrow.parquet as pq

        try:
            with _opened(path) as file:
                # A thread of Arrow's that frees Python's bytes during the exit aborts the process.
                table = pq.ParquetFile(file, pre_buffer=False).read(use_threads=False)
        except (OSError, pa.ArrowException) as error:
            raise BadRequest(
                f"cannot read {shown(path)} as Parquet: {getattr(error, 'strerror', None) or error}"
            ) from None
        if jobs.RESULT_KEY not in (table.schema.metadata or {}):
            raise BadRequest(
                f"{shown(path)} holds no result: it takes a file that --out wrote, not one saved again since"
            )
        try:
            result = cls.from_arrow(table)
            whole = table.column_names[:3] == ["id", "gain", "represents"] and _adds_up(result)
        except (BadRequest, ValueError, TypeError):
            whole = False
        if not whole:
            raise BadRequest(f"{shown(path)} {_CHANGED}")
        return result

    def announced(self) -> Self:
        """Log its warnings, as a job does when it ends."""
        for warning in self.warnings:
            _log.warning(warning)
        return self

    def to_arrow(self) -> pa.Table:
        """The columns id, gain and represents, then those asked for. The metadata holds the rest."""
        return vars(self)["table"]

    def to_json(self) -> str:
        """What `--json` prints: everything but the report's map and examples."""
        fields = msgspec.structs.asdict(self)
        del fields["map"], fields["examples"]
        fields["columns"] = {name: json_values(self.to_arrow()[name]) for name in self.columns}
        return to_json(fields).decode()

    def write(self, path: PathLike) -> None:
        """Save the table as .parquet, .csv, or .jsonl, or only the IDs as .txt or .npy."""
        write_tables(path, [self.to_arrow()])

    def write_report(
        self,
        path: PathLike,
        *,
        image_column: str | None = None,
        text_column: str | None = None,
        group_column: str | None = None,
        near: Iterable[PathLike] = (),
    ) -> None:
        """Save one HTML page about the result. The columns must be among the job's `columns`.

        Pictures' relative paths may start at the page, in the current folder, or at one of `near`.
        """
        from medoid.report.page import render

        write_page(path, render(self, image_column, text_column, group_column), near)

    def __repr__(self) -> str:
        return (
            f"<Result {self.job}: {len(self.ids):,} of {self.points:,} points of "
            f"{self.collection}@{self.snapshot}, value {self.value:,.2f}>"
        )

    def __reduce__(self) -> tuple[Any, ...]:
        return self.from_arrow, (self.to_arrow(),)

    def __copy__(self) -> Self:
        return self.from_arrow(self.to_arrow())
