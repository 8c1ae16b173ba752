"""The columns that a submission names."""

from msgspec.structs import replace

from medoid.api.jobs import Submit
from medoid.api.verdicts import SubmitDedup, SubmitVerdicts
from medoid.jobs.request import REST
from medoid.rows.annotating import Names
from medoid.rows.filters import all_of, columns_in, renamed

_COLUMNS = "weight", "balance", "stratify"
_WITHIN_WHERE, _OF_ANY_ROW = ("candidates", "represent"), ("avoid", "given_where")


def with_short_names(
    asked: Submit, own: SubmitVerdicts | None, names: Names
) -> tuple[Submit, SubmitVerdicts | None]:
    """A column may be called COLLECTION.NAME also where NAME would do."""
    if not names:
        return asked, own
    asked = replace(
        asked, where=all_of(asked.where), columns=tuple(names.get(it, it) for it in asked.columns)
    )
    new = {field: renamed(it, names) for field, it in _texts(asked, "where", *_WITHIN_WHERE, *_OF_ANY_ROW)}
    new |= {field: names.get(it, it) for field, it in _texts(asked, *_COLUMNS)}
    if isinstance(own, SubmitDedup) and own.prefer:
        own = replace(own, prefer=names.get(own.prefer, own.prefer))
    return replace(asked, **new), own


def reads_of(asked: Submit, own: SubmitVerdicts | None) -> tuple[str | None, set[str], list[str]]:
    """Its `where`, the other columns that it reads of the rows that pass, and the filters of any row."""
    columns = {*asked.columns, *(name for _, name in _texts(asked, *_COLUMNS))}
    columns.update(*(columns_in(each) for _, each in _texts(asked, *_WITHIN_WHERE)))
    if isinstance(own, SubmitDedup) and own.prefer:
        columns.add(own.prefer)
    return all_of(asked.where), columns, [each for _, each in _texts(asked, *_OF_ANY_ROW)]


def _texts(asked: Submit, *fields: str) -> list[tuple[str, str]]:
    given = ((field, getattr(asked, field)) for field in fields)
    return [(field, text) for field, text in given if text and (field, text) != ("candidates", REST)]
