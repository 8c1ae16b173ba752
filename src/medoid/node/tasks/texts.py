"""Memory for a task's long IDs and other texts. Its plan counts only vectors and short IDs."""

import itertools
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.bundles import AT_ONCE
from medoid.jobs.sweep import USUAL_ID
from medoid.protocol.memory import largest_task
from medoid.rows.attributes import is_text

_OFFSET = 8
_COPIES, _LEAST_COPIES = 4, 2


class LongTexts:
    """The bytes by which one attempt's texts pass the usual length."""

    def __init__(self, planned: int, box_memory: int) -> None:
        self._planned, self._largest = planned, largest_task(box_memory)
        self._excess: dict[str, int] = {}

    def note(self, what: str, excess: int) -> None:
        """The task is done with the earlier ones of that name."""
        self._excess[what] = max(self._excess.get(what, 0), excess)

    def memory(self, to_spare: bool = False) -> int:
        """It holds them two to four times. Its plan may have allowed for them, so only two get it refused.

        One that starts over asks for some `to_spare`, or each further piece could make it do so again.
        """
        if (excess := sum(self._excess.values())) <= AT_ONCE:
            return 0
        wanted = self._planned + _COPIES * excess * (1 + to_spare)
        return max(min(wanted, self._largest), _LEAST_COPIES * excess)


def excess_text(tables: Iterable[pa.Table]) -> int:
    """Also in their lists and structs."""
    excess = 0
    for schema, alike in itertools.groupby(tables, lambda table: table.schema):
        if any(map(_has_text, schema.types)):
            excess += sum(map(_excess_in, pa.concat_tables(alike).columns))
    return excess


def _has_text(kind: pa.DataType) -> bool:
    return is_text(kind) or any(_has_text(kind.field(at).type) for at in range(kind.num_fields))


def _excess_in(column: pa.ChunkedArray) -> int:
    if is_text(column.type):
        return max(int(column.nbytes) - (USUAL_ID + _OFFSET) * len(column), 0)
    if not _has_text(column.type):
        return 0
    inner = column.flatten() if pa.types.is_struct(column.type) else [pc.list_flatten(column)]
    return sum(map(_excess_in, inner))
