"""Filters. A condition means what it means in DuckDB, with the time zone set to UTC, or is refused."""

from medoid.rows.filters.conditions import check_filter, columns_in, filter_mask
from medoid.rows.filters.rewriting import (
    columns_beyond_flags,
    columns_wanted_null,
    conditions_on,
    renamed,
    without_casts,
)
from medoid.rows.filters.syntax import all_of

__all__ = [
    "all_of",
    "check_filter",
    "columns_beyond_flags",
    "columns_in",
    "columns_wanted_null",
    "conditions_on",
    "filter_mask",
    "renamed",
    "without_casts",
]
