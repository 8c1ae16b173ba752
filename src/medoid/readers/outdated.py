"""The rows that replaced files leave: those past the end of the new file, and where it has a bad row."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import chain

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.collections import EVERY_FILE
from medoid.api.transfers import SkippedRow
from medoid.readers.known import digest
from medoid.readers.recipe import ids_from_path
from medoid.rows.checks import BadRow

Stems = dict[str, tuple[str, int]]
"""For each name that makes IDs: its file, and that file's rows."""

_MOST_IDS, _MOST_BYTES = 20_000, 1 << 21  # in one delete


class Outdated:
    """None of these IDs is one that the import writes."""

    def __init__(
        self, prefix: str, stems: Stems, had: Mapping[str, int | None], warn: Callable[[str], object]
    ) -> None:
        """`had` is `ImportInfo.outdated`."""
        self._prefix, self._warn = prefix, warn
        self._had = {stem: had.get(stem, had.get(EVERY_FILE, 0)) for stem in stems}
        self._stems = {stem: file for stem, file in stems.items() if self._had[stem] != 0}
        self._ends = {
            f"{prefix}/{stem}": rows for stem, (_, rows) in stems.items() if self._had[stem] is None
        }
        self._found = defaultdict[str, list[np.ndarray]](list)

    @property
    def needs_search(self) -> bool:
        """Where no count was recorded, only the rows themselves tell."""
        return bool(self._ends)

    def search(self, ids: pa.ChunkedArray) -> None:
        """If it `needs_search`, call this with all the collection's IDs before `deletes`."""
        files, counts = pa.array(list(self._ends), pa.large_string()), pa.array(list(self._ends.values()))
        parts = pc.extract_regex(ids, r"(?s)^(?P<file>.*)/(?P<row>0|[1-9][0-9]{0,17})$")
        file, row = pc.struct_field(parts, "file"), pc.struct_field(parts, "row").cast("int64")
        is_past_end = pc.greater_equal(row, counts.take(pc.index_in(file, files)))
        found = pa.table({"file": file, "row": row}).filter(is_past_end)
        by_file = found.group_by("file", use_threads=False).aggregate([("row", "list")])
        for name, rows in zip(by_file["file"].to_pylist(), by_file["row_list"], strict=True):
            self._found[name].append(rows.values.to_numpy())

    def deletes(
        self, import_id: str, skipped: Sequence[BadRow | SkippedRow]
    ) -> Iterator[tuple[str, pa.Array]]:
        """Each with its request ID. In every run an ID falls to the same one, and so is deleted only once."""
        bad = defaultdict(list)
        for row in skipped:
            bad[str(row.id).rpartition("/")[0]].append(row.row)  # as shown, files may have one name
        for stem in self._stems:
            step = max(min(_MOST_IDS, _MOST_BYTES // len(ascii(self._prefix + stem))), 1)
            own = np.sort(np.array(bad[f"{self._prefix}/{stem}"], np.int64))
            blocks = ((-1 - start, own[start : start + step]) for start in range(0, len(own), step))
            for block, rows in chain(blocks, self._past_end(stem, step)):
                yield digest([import_id, stem, block]), ids_from_path(self._prefix, stem, rows)

    def _past_end(self, stem: str, step: int) -> Iterator[tuple[int, np.ndarray]]:
        """The rows, by their number divided by `step`."""
        (name, end), had = self._stems[stem], self._had[stem] or 0
        if had > end:
            self._warn(
                f"{name} has {end:,} rows, and an earlier file of its name had {had:,}: "
                "deleting any that are left past its end"
            )
            for start in range(end - end % step, had, step):
                yield start // step, np.arange(max(start, end), min(start + step, had))
        elif found := self._found.get(file := f"{self._prefix}/{stem}"):
            rows = np.sort(np.concatenate(found))
            self._warn(
                f"deleting {len(rows):,} rows of an earlier file, past the {end:,} that {file} now has"
            )
            for some in np.split(rows, np.flatnonzero(np.diff(rows // step)) + 1):
                yield int(some[0]) // step, some
