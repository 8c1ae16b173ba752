"""What `dedup`, `downsample` and `match` return."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Self

import msgspec
import pyarrow as pa

from medoid.api import verdicts
from medoid.api.verdicts import VERDICTS_KEY
from medoid.client.writers import PathLike, write_tables


class Verdicts(verdicts.Verdicts, dict=True):
    """A job's figures, and the way to its rows. Those of a cluster's job are fetched when asked for."""

    @classmethod
    def over(cls, figures: bytes, tables: Callable[[], Iterable[pa.Table]]) -> Self:
        self = msgspec.json.decode(figures, type=cls)
        vars(self)["source"] = tables
        return self

    def tables(self) -> Iterator[pa.Table]:
        """The rows, a piece at a time."""
        metadata = {VERDICTS_KEY: self.to_json()}
        return (table.replace_schema_metadata(metadata) for table in vars(self)["source"]())

    def to_arrow(self) -> pa.Table:
        """The columns id, kept, representative and similarity; for a match, id, nearest and similarity."""
        return pa.concat_tables(self.tables())

    def passing(self) -> Iterator[pa.Table]:
        """As `tables`, less the rows that are dropped."""
        return (table if self.kept is None else table.filter(table["kept"]) for table in self.tables())

    @property
    def ids(self) -> list[int | str]:
        """Of the rows that are kept, or that match."""
        return [one for table in self.passing() for one in table["id"].to_pylist()]

    def to_json(self) -> str:
        """What `--json` prints: the figures."""
        return msgspec.json.encode(self).decode()

    def write(self, path: PathLike) -> None:
        """Save the rows as .parquet, .csv or .jsonl, or only `ids` as .txt or .npy."""
        write_tables(path, self.passing() if Path(path).suffix.lower() in (".txt", ".npy") else self.tables())

    def __str__(self) -> str:
        verb, count = ("found", self.rows) if self.kept is None else ("kept", self.kept)
        told = f"{verb} {count:,} of {self.points:,} points of {self.collection}@{self.snapshot}"
        return f"updated {self.updated}: {told} that had to be judged" if self.updated else told

    def __repr__(self) -> str:
        return f"<Verdicts {self.job}: {self}>"

    def __reduce__(self) -> tuple[Any, ...]:
        return self.over, (self.to_json(), [self.to_arrow()].copy)

    def __copy__(self) -> Self:
        return self.over(self.to_json().encode(), vars(self)["source"])
