"""The sources of `represent_from`, `avoid_from` and `given_from`."""

import os
from collections.abc import Callable, Mapping
from typing import Any

import pyarrow as pa

from medoid.client.against import open_like_rows, rows_to_match
from medoid.client.writers import PathLike
from medoid.errors import BadRequest
from medoid.jobs.outside.sets import check_count
from medoid.jobs.request import OUTSIDE, SENT_ROWS, spelled_option
from medoid.readers import Source
from medoid.rows.columns import OtherIndex
from medoid.rows.schema import Schema


def sources_in(options: Mapping[str, Any]) -> dict[str, Any]:
    sources: dict[str, Any] = {role: options[role] for role in OUTSIDE if options.get(role) is not None}
    for role, source in sources.items():
        if isinstance(source, str) and source in ("", SENT_ROWS):
            raise BadRequest(f"{spelled_option(role)} takes files, a collection or an array, not {source!r}")
    return sources


def open_set(
    path: PathLike, options: Mapping[str, Any], opener: Callable[..., Source] = open_like_rows
) -> Source:
    """Its IDs name nothing, so an index is no cause for doubt. The other checks of its files come first."""
    try:
        return opener(path, options)
    except OtherIndex:
        return opener(path, {**options, "as_given": True})


def read_set(role: str, source: Any, schema: Schema, of_rows: Mapping[str, Any] | None = None) -> pa.Table:
    """As `rows_to_match`. A job may have three sets, so each refusal says which."""
    try:
        if isinstance(source, str | os.PathLike):
            source = open_set(source, of_rows or {})
        if isinstance(source, Source):
            check_count(role, source.expected_rows, source.schema.dim)
        elif getattr(source, "ndim", None) == 2:
            check_count(role, len(source), schema.dim)
        rows = rows_to_match(source, schema, of_rows, role)
    except BadRequest as error:
        if spelled_option(role) in str(error):
            raise
        raise BadRequest(f"{spelled_option(role)}: {error}") from None
    check_count(role, len(rows), schema.dim)
    return rows
