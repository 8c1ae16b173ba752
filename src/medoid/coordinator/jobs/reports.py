"""The columns that a job's report needs, if the job did not return them."""

import msgspec

from medoid.api.jobs import Result
from medoid.jobs.request import can_group
from medoid.rows.schema import Schema

_TRIED_FOR_GROUPS = 16
_SHOWN_UNASKED = 3


def columns_for(result: Result, schema: Schema, named: list[str], has_groups: bool) -> tuple[str, ...]:
    """If no column says what the groups are, likely ones are tried."""
    named = [name for name in named if name != "id" or name in schema.attributes]
    if not (has_groups or result.groups):
        named += [name for name, kind in schema.attributes.items() if can_group(kind)][:_TRIED_FOR_GROUPS]
    return (*result.request.columns, *named)


def completed(result: Result, wider: Result, shown: list[str | None], group_column: str | None) -> Result:
    """Of the columns that were only tried, it keeps the groups of those with the fewest values."""
    asked = [*result.request.columns, group_column]
    tried = sorted(
        (len(found), name) for name, found in wider.groups.items() if name not in asked and len(found) > 1
    )
    asked += [name for _, name in tried[:_SHOWN_UNASKED]]
    columns = zip(wider.request.columns, wider.columns.values(), strict=True)
    return msgspec.structs.replace(
        result,
        columns=result.columns
        | {name: values for name, values in columns if name in shown and name not in result.request.columns},
        examples=wider.examples,
        groups={
            name: found for name, found in wider.groups.items() if name in asked or name in result.groups
        },
    )
