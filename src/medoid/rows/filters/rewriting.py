"""A filter's text with other names for its columns, or with only some of its conditions."""

from collections.abc import Iterator, Mapping
from typing import Any

from medoid.rows.filters.operands import column_name
from medoid.rows.filters.syntax import parse

_FLAGS = [
    ["flag", "column"],
    ["is_true", "column"],
    *(["comparison", "column", it, "true"] for it in ("=", "==")),
]


def renamed(where: str, names: Mapping[str, str]) -> str:
    """The columns that are not among the `names` keep theirs."""
    for node in sorted(parse(where).find_data("column"), key=lambda node: -node.meta.start_pos):
        if (new := names.get(old := column_name(node.children), old)) != old:
            quoted = '"' + new.replace('"', '""') + '"'
            where = where[: node.meta.start_pos] + quoted + where[node.meta.end_pos :]
    return where


def without_casts(where: str) -> str:
    for node in sorted(parse(where).find_data("cast"), key=lambda node: -node.meta.start_pos):
        (column,) = node.find_data("column")
        where = where[: column.meta.end_pos] + where[node.meta.end_pos :]
    return where


def conditions_on(where: str, names: Mapping[str, str]) -> str | None:
    """What every row that passes must meet in the named columns alone, under their other names."""
    kept = (
        where[term.meta.start_pos : term.meta.end_pos]
        for term in _terms(parse(where))
        if all(column_name(each.children) in names for each in term.find_data("column"))
    )
    return " and ".join(f"({renamed(each, names)})" for each in kept) or None


def columns_wanted_null(where: str) -> set[str]:
    """Those that it says must be null."""
    tests = (term.children for term in _terms(parse(where)) if term.data == "is_null")
    return {column_name(it.children) for it, negated in tests if it.data == "column" and not negated}


def columns_beyond_flags(where: str) -> set[str]:
    """Those of which it asks anything but that they be true. In any other, a null is as good as false."""
    return set(_beyond_flags(parse(where)))


def _beyond_flags(node: Any) -> Iterator[str]:
    if node.data in ("all", "any"):
        yield from (name for child in node.children for name in _beyond_flags(child))
        return
    parts = [getattr(each, "data", each) for each in node.children if each is not None]
    if [node.data, *parts] not in _FLAGS:
        yield from (column_name(each.children) for each in node.find_data("column"))


def _terms(node: Any) -> Iterator[Any]:
    if node.data == "all":
        yield from (term for child in node.children for term in _terms(child))
    else:
        yield node
