"""Points for the report to show: some that each top pick represents, and the worst represented of all.

They are noted while a share is scored, so they cost no pass of their own.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.score.summary import Example, Examples
from medoid.kernels.exact import Cover
from medoid.rows.attributes import is_text
from medoid.rows.schema import HASH, ID

TOP_PICKS = 24
MEMBERS = 8
WORST = 24

CUT = "…"
"""Ends a text that was cut short, and so is no picture's address."""
SHOWN_LETTERS = 400

# Longer text would only swell the result.
_LONGEST_ADDRESS = 4096
_LONGEST_INLINE_PICTURE = 32_768
_HEAD = 4096
_PICK, _CLOSENESS, _SIMILARITY = "$pick", "$closeness", "$similarity"


def of_share(
    share: pa.Table, keep: np.ndarray, covered: Cover, given: int, columns: Sequence[str]
) -> pa.Table:
    """`covered` is of the rows that `keep` marks, by `given` points and then the picks."""
    pick = covered.nearest - given
    rows = np.union1d(_members(pick), _worst(covered.closeness))
    texts = [name for name in columns if is_text(share[name].type)]
    table = share.select([ID, HASH, *texts]).take(
        rows if len(pick) == len(keep) else np.flatnonzero(keep)[rows]
    )
    figures = {_PICK: pick, _CLOSENESS: covered.closeness, _SIMILARITY: covered.similarity}
    return pa.table(
        {ID: table[ID], HASH: table[HASH]}
        | {name: values[rows] for name, values in figures.items()}
        | {name: _shortened(table[name]) for name in texts}
    )


def thinned(table: pa.Table) -> pa.Table:
    """Of several shares' rows, those that may still be shown."""
    table = table.sort_by(HASH)
    return table.take(np.union1d(_members(table[_PICK].to_numpy()), _worst(table[_CLOSENESS].to_numpy())))


def choose(table: pa.Table, picks: pa.ChunkedArray) -> Examples:
    """From the thinned rows of all shares. A pick is no example of itself, and an outside row has no ID."""
    table = table.filter(pc.and_not(table[ID].is_valid(), pc.is_in(table[ID], picks.combine_chunks())))
    members = table.take(_members(table[_PICK].to_numpy(), MEMBERS))
    worst = table.take(_worst(table[_CLOSENESS].to_numpy()))
    return Examples(
        members=_listed(members.sort_by([(_PICK, "ascending"), (_CLOSENESS, "descending")])),
        worst=_listed(worst),
    )


def worst_closeness(table: pa.Table) -> float:
    """The median of the worst represented points', from the thinned rows of all shares."""
    closeness = table[_CLOSENESS].to_numpy()
    return float(closeness[rows[len(rows) // 2]]) if len(rows := _worst(closeness)) else np.inf


def _members(pick: np.ndarray, most: int = MEMBERS + 1) -> np.ndarray:
    """The first rows of each top pick. In the order of a keyed hash, they are a uniform sample."""
    rows = np.flatnonzero((pick >= 0) & (pick < TOP_PICKS))
    head, rest = rows[:_HEAD], rows[_HEAD:]
    wanting = np.bincount(pick[head], minlength=TOP_PICKS) < most  # few picks need the rest sorted
    rows = np.concatenate([head, rest[wanting[pick[rest]]]])
    rows = rows[np.argsort(pick[rows].astype(np.int8), kind="stable")]
    owners = pick[rows]
    return rows[np.arange(len(rows)) - np.searchsorted(owners, owners) < most]


def _worst(closeness: np.ndarray) -> np.ndarray:
    """Worst first, of those that have a pick. Ties go to the earlier row, which argpartition would not do."""
    closeness = np.where(closeness > -np.inf, closeness, np.inf)
    bound = np.partition(closeness, WORST)[WORST] if len(closeness) > WORST else np.inf
    rows = np.flatnonzero((closeness <= bound) & (closeness < np.inf))
    return rows[np.argsort(closeness[rows], kind="stable")[:WORST]]


def _shortened(texts: pa.ChunkedArray) -> pa.ChunkedArray:
    longest = pc.if_else(pc.starts_with(texts, "data:image/"), _LONGEST_INLINE_PICTURE, _LONGEST_ADDRESS)
    head, marks = pc.utf8_slice_codeunits(texts, 0, SHOWN_LETTERS), pa.array([CUT, ""], texts.type)
    cut = pc.binary_join_element_wise(head, *marks)
    return pc.if_else(pc.less_equal(pc.binary_length(texts), longest), texts, cut)


def _listed(table: pa.Table) -> list[Example]:
    return [
        Example(
            id=row[ID],
            pick=row[_PICK] if row[_PICK] >= 0 else None,
            similarity=row[_SIMILARITY],
            texts={name: text for name, text in row.items() if text and not name.startswith("$")},
        )
        for row in table.to_pylist()
    ]
