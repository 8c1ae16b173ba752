"""The kinds of file on the nodes. A file's name is CATALOG-KIND-DIGITS."""

import re
from typing import NamedTuple


class FileKind(NamedTuple):
    word: str
    """How the kind starts in a name. Digits that tell whose file it is may follow."""
    holds_rows: bool
    """Whether it can hold a row's ID, vector or attributes. A purge sees every unlisted such file go."""


KINDS = (
    FileKind("batch", holds_rows=True),
    FileKind("segment", holds_rows=True),
    FileKind("blob", holds_rows=True),
    FileKind("layout", holds_rows=False),
    FileKind("bar", holds_rows=False),
    FileKind("manifest", holds_rows=False),
    FileKind("prints", holds_rows=False),
    FileKind("roll", holds_rows=False),
    FileKind("rights", holds_rows=False),
    FileKind("mend", holds_rows=False),
)


def _declared(kind: str) -> FileKind | None:
    return next((each for each in KINDS if re.fullmatch(f"{each.word}[-0-9a-f]*", kind)), None)


def require_declared(kind: str) -> None:
    if not _declared(kind):
        raise ValueError(f"{kind!r} is no kind of file: declare it in {__name__}")


def may_hold_rows(name: str) -> bool:
    """A file of an unknown kind may."""
    kind = _declared(name.partition("-")[2])
    return kind is None or kind.holds_rows
