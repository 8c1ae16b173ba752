"""The rows that replaced files leave: those past the end of the new file, and where it has a bad row."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.collections import EVERY_FILE, MAX_DELETE
from medoid.api.transfers import SkippedRow
from medoid.readers.recipe import ids_from_path
from medoid.rows.checks import BadRow

Stems = dict[str, tuple[str, int]]
"""For each name that makes IDs: its file, and that file's rows."""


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
        self._found = Counter[str]()

    @property
    def needs_search(self) -> bool:
        """Where no count was recorded, only the rows themselves tell."""
        return bool(self._ends)

    def counted(self, skipped: Sequence[BadRow | SkippedRow]) -> Iterator[pa.Array]:
        bad = defaultdict(list)
        for row in skipped:
            bad[row.file].append(row.row)
        for stem, (name, rows) in self._stems.items():
            yield ids_from_path(self._prefix, stem, np.array(bad[name], np.int64))
            if (had := self._had[stem] or 0) > rows:
                self._warn(
                    f"{name} has {rows:,} rows, and an earlier file of its name had {had:,}: "
                    "deleting any that are left past its end"
                )
            for start in range(rows, had, MAX_DELETE):
                yield ids_from_path(self._prefix, stem, np.arange(start, min(start + MAX_DELETE, had)))

    def among(self, ids: pa.ChunkedArray) -> pa.Array:
        """One step of the search."""
        files, counts = pa.array(list(self._ends), pa.large_string()), pa.array(list(self._ends.values()))
        parts = pc.extract_regex(ids, r"(?s)^(?P<file>.*)/(?P<row>0|[1-9][0-9]{0,17})$")
        end = counts.take(pc.index_in(pc.struct_field(parts, "file"), files))
        found = ids.filter(
            pc.greater_equal(pc.struct_field(parts, "row").cast("int64"), end)
        ).combine_chunks()
        self._found.update(each.rpartition("/")[0] for each in found.to_pylist())
        return found

    def end_search(self) -> None:
        for file, count in sorted(self._found.items()):
            end = self._ends[file]
            self._warn(f"deleting {count:,} rows of an earlier file, past the {end:,} that {file} now has")
