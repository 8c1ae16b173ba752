"""The parts of the page that show the data itself: points as pictures or texts, and the shares of groups."""

import re
from typing import Any, NamedTuple
from urllib.parse import quote

from medoid.api.jobs import Result
from medoid.errors import BadRequest
from medoid.jobs.score.examples import CUT, SHOWN_LETTERS, TOP_PICKS
from medoid.jobs.score.summary import Example, Group
from medoid.rows.columns import listed

_SHOWN_GROUPS = 30


class Picture(NamedTuple):
    id: int | str
    source: str | None
    """None if there is nothing that a browser could load."""
    text: str | None
    similarity: float | None


def pictures(result: Result, image_column: str | None, text_column: str | None) -> dict[str, Any]:
    """The top picks, each with some of its points; and the worst represented points, each with its pick."""
    columns = [None if name is None else _of_picks(result, name) for name in (image_column, text_column)]

    def picture(id: int | str, address: Any, text: Any, similarity: float | None = None) -> Picture:
        is_long = text is not None and len(text) > SHOWN_LETTERS
        return Picture(id, _source(address), text[:SHOWN_LETTERS] + CUT if is_long else text, similarity)

    def of_pick(rank: int) -> Picture:
        address, text = (values and values[rank] for values in columns)
        return picture(result.ids[rank], address, text)

    def of_point(point: Example) -> Picture:
        address, text = (
            point.id if values is result.ids else point.texts.get(name or "")
            for name, values in zip((image_column, text_column), columns, strict=True)
        )
        return picture(point.id, address, text, point.similarity)

    members = result.examples.members
    return {
        "has_images": image_column is not None,
        "has_texts": text_column is not None,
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
    """The other groups with picks, together; its name is their number."""
    longest: float
    unpicked: list[Shares]
    """The groups with no pick that have no row of their own."""


def group_tables(result: Result, column: str | None, *shown: str | None) -> dict[str, GroupTable]:
    """Of the named column, else of each one whose values repeat."""
    if column is not None and column not in result.groups:
        raise BadRequest(
            f"the result has no groups of {column!r}: that takes a column of text, numbers, dates or "
            "booleans with few values, which the job returned (--columns)"
        )
    return {
        name: _group_table(groups, result)
        for name, groups in result.groups.items()
        if name == column or (column is None and name not in shown and 1 < len(groups) <= result.points / 2)
    }


def _group_table(groups: list[Group], result: Result) -> GroupTable:
    def shares(name: str | None, points: int, picks: int) -> Shares:
        return Shares(name, points / max(result.points, 1), picks / max(len(result.ids), 1), points, picks)

    # A rare group that took many picks belongs in the table as much as a large one.
    every = sorted(
        (shares(g.value, g.points, g.picks) for g in groups), key=lambda s: -max(s.of_points, s.of_picks)
    )
    rows, others = sorted(every[:_SHOWN_GROUPS], key=lambda s: -s.points), every[_SHOWN_GROUPS:]
    unpicked, others = [s for s in others if not s.picks], [s for s in others if s.picks]
    rest = shares(f"{len(others):,}", sum(s.points for s in others), sum(s.picks for s in others))
    longest = max((max(s.of_points, s.of_picks) for s in rows), default=0) or 1
    return GroupTable(rows, rest if others else None, longest, unpicked)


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
        raise BadRequest(f"the column {column!r} must hold text, to be shown as texts or as pictures")
    return columns[column]


def _source(address: object) -> str | None:
    """What to load. Text without a scheme is a path, in which `#` and `%` are plain characters."""
    if not (isinstance(address, str) and address) or address.endswith(CUT):
        return None
    if re.match(r"(?i)https?://|data:image/|file:///(?![/\\])", address):
        return address
    if re.match(r"[A-Za-z][A-Za-z0-9+.-]*://|(?i:data|javascript|file):", address):
        return None
    return quote(re.sub("^/+", "/", address))  # with two slashes it would name a host
