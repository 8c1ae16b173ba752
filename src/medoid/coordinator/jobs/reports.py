"""A stored result, with the columns that its report needs."""

import msgspec

from medoid.api.jobs import Result
from medoid.jobs import groups
from medoid.jobs.request import Request
from medoid.jobs.summary import Summary
from medoid.jobs.tasks import Output
from medoid.rows.schema import Schema

_TRIED_FOR_GROUPS = 16
_SHOWN_UNASKED = 3


def lacks(result: Result, image_column: str | None, group_column: str | None) -> bool:
    """Whether its picks must be scored again. Results of algorithm 1 have no examples and no groups."""
    named = {image_column, group_column} - {None}
    return bool(named) and (result.algorithm == 1 or not named <= set(result.request.columns))


def widened(result: Result, schema: Schema, image_column: str | None, group_column: str | None) -> Request:
    """The request to score with. If no column says what the groups are, likely ones are tried."""
    named = [name for name in (image_column, group_column) if name is not None]
    if image_column == "id" and "id" not in schema.attributes:
        named.remove("id")
    if group_column is None and not result.groups:
        named += [name for name, kind in schema.attributes.items() if groups.can_group(kind)][
            :_TRIED_FOR_GROUPS
        ]
    return msgspec.structs.replace(result.request, columns=(*result.request.columns, *named))


def completed(result: Result, scored: Output, image_column: str | None, group_column: str | None) -> Result:
    summary = msgspec.msgpack.decode(scored.report, type=Summary)
    asked = [*result.request.columns, group_column]
    tried = sorted(
        (len(found), name) for name, found in summary.groups.items() if name not in asked and len(found) > 1
    )
    shown = asked + [name for _, name in tried[:_SHOWN_UNASKED]]
    columns = dict(result.columns)
    if (
        image_column
        and image_column in scored.table.column_names
        and image_column not in result.request.columns
    ):
        columns[image_column] = scored.table[image_column].to_pylist()
    return msgspec.structs.replace(
        result,
        columns=columns,
        examples=summary.examples,
        groups={name: found for name, found in summary.groups.items() if name in shown},
    )
