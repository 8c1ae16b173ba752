"""The parts of the page that show the data itself: pictures of points, and the shares of groups."""

import re
from typing import Any, NamedTuple
from urllib.parse import quote

from medoid.api.jobs import Result
from medoid.errors import BadRequest
from medoid.jobs.examples import TOP_PICKS
from medoid.jobs.summary import Example, Group
from medoid.rows.batches import listed

_SHOWN_GROUPS = 30


class Picture(NamedTuple):
    id: int | str
    source: str | None
    """None if there is nothing that a browser could load."""
    similarity: float | None = None


def pictures(result: Result, column: str) -> dict[str, Any]:
    """The top picks, each with some of its points; and the worst represented points, each with its pick."""
    addresses = _of_picks(result, column)
    by_id = addresses is result.ids

    def of_pick(rank: int) -> Picture:
        return Picture(result.ids[rank], _source(addresses[rank]))

    def of_point(point: Example) -> Picture:
        return Picture(point.id, _source(point.id if by_id else point.texts.get(column)), point.similarity)

    members = result.examples.members
    return {
        "top_picks": [
            (of_pick(rank), [of_point(point) for point in members if point.pick == rank])
            for rank in range(min(TOP_PICKS, len(result.ids)))
        ],
        "worst": [
            (of_point(point), point.pick, None if point.pick is None else of_pick(point.pick))
            for point in result.examples.worst
        ],
    }


class Shares(NamedTuple):
    name: str | None
    of_points: float
    of_picks: float
    points: int
    picks: int


class GroupTable(NamedTuple):
    rows: list[Shares]
    rest: Shares | None
    """The groups that are not listed, together; its name is their number."""
    longest: float
    unpicked: int


def group_tables(result: Result, column: str | None, image_column: str | None) -> dict[str, GroupTable]:
    """Of the named column, else of each one whose values repeat."""
    if column is not None and column not in result.groups:
        raise BadRequest(
            f"the result has no groups of {column!r}: that takes a column of text, integers, dates or "
            "booleans with few values, which the job returned (--columns)"
        )
    return {
        name: _group_table(groups, result)
        for name, groups in result.groups.items()
        if name == column
        or (column is None and name != image_column and 1 < len(groups) <= result.points / 2)
    }


def _group_table(groups: list[Group], result: Result) -> GroupTable:
    def shares(name: str | None, points: int, picks: int) -> Shares:
        return Shares(name, points / max(result.points, 1), picks / max(len(result.ids), 1), points, picks)

    # A rare group that took many picks belongs in the table as much as a large one.
    every = sorted(
        (shares(g.value, g.points, g.picks) for g in groups), key=lambda s: -max(s.of_points, s.of_picks)
    )
    rows, others = sorted(every[:_SHOWN_GROUPS], key=lambda s: -s.points), every[_SHOWN_GROUPS:]
    rest = shares(f"{len(others):,}", sum(s.points for s in others), sum(s.picks for s in others))
    longest = max((max(s.of_points, s.of_picks) for s in rows), default=0) or 1
    return GroupTable(rows, rest if others else None, longest, sum(not group.picks for group in groups))


def _of_picks(result: Result, column: str) -> list[Any]:
    # An attribute named like one of the result's own columns is there under another name.
    columns = {
        "id": result.ids,
        **result.columns,
        **dict(zip(result.request.columns, result.columns.values(), strict=False)),
    }
    if column not in columns:
        raise BadRequest(
            f"the result has no column {column!r}, only {listed([*columns])}: select with --columns, or "
            "report the job by its ID, which fetches the column from the cluster"
        )
    if not all(value is None or isinstance(value, str) for value in columns[column]):
        raise BadRequest(f"the image column {column!r} must hold text: URLs, or paths of files")
    return columns[column]


def _source(address: object) -> str | None:
    """What to load. Text without a scheme is a path, in which `#` and `%` are plain characters."""
    if not (isinstance(address, str) and address):
        return None
    if re.match(r"(?i)https?://|data:image/|file:///(?![/\\])", address):
        return address
    if re.match(r"[A-Za-z][A-Za-z0-9+.-]*://|(?i:data|javascript|file):", address):
        return None
    return quote(re.sub("^/+", "/", address))  # with two slashes it would name a host
