"""A filter's text with other names for its columns, or with only some of its conditions."""

from collections.abc import Iterator, Mapping
from typing import Any

from medoid.rows.filters.operands import column_name
from medoid.rows.filters.syntax import parse


def renamed(where: str, names: Mapping[str, str]) -> str:
    """The columns that are not among the `names` keep theirs."""
    for node in sorted(parse(where).find_data("column"), key=lambda node: -node.meta.start_pos):
        if (new := names.get(old := column_name(node.children), old)) != old:
            quoted = '"' + new.replace('"', '""') + '"'
            where = where[: node.meta.start_pos] + quoted + where[node.meta.end_pos :]
    return where


def conditions_on(where: str, names: Mapping[str, str]) -> str | None:
    """What every row that passes must meet in the named columns alone, under their other names."""
    kept = (
        where[term.meta.start_pos : term.meta.end_pos]
        for term in _terms(parse(where))
        if all(column_name(each.children) in names for each in term.find_data("column"))
    )
    return " and ".join(f"({renamed(each, names)})" for each in kept) or None


def _terms(node: Any) -> Iterator[Any]:
    if node.data == "all":
        yield from (term for child in node.children for term in _terms(child))
    else:
        yield node
