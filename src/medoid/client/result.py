"""What `select` and `score` return."""

from typing import Any, Self

import msgspec
import pyarrow as pa

from medoid.api import jobs
from medoid.api.results import read_result
from medoid.client.writers import PathLike, write_tables, write_text


class Result(jobs.Result, dict=True):
    """The picks, best first, with their exact value and all that is needed to run the job again."""

    @classmethod
    def from_arrow(cls, table: pa.Table) -> Self:
        """The inverse of `to_arrow`. It also reads a table that was saved as Parquet."""
        result = read_result(table, cls)
        vars(result)["table"] = table
        return result

    def to_arrow(self) -> pa.Table:
        """The columns id, gain and represents, then those asked for. The metadata holds the rest."""
        return vars(self)["table"]

    def to_json(self) -> str:
        """What `--json` prints: everything but the report's map."""
        fields = msgspec.structs.asdict(self)
        del fields["map"]
        return msgspec.json.encode(fields).decode()

    def write(self, path: PathLike) -> None:
        """Save the table as .parquet, .csv, or .jsonl, or only the IDs as .txt or .npy."""
        write_tables(path, [self.to_arrow()])

    def write_report(self, path: PathLike) -> None:
        """Save one self-contained HTML page about the result."""
        from medoid.report.page import render

        write_text(path, render(self))

    def __repr__(self) -> str:
        return (
            f"<Result {self.job}: {len(self.ids):,} of {self.points:,} points of "
            f"{self.collection}@{self.snapshot}, value {self.value:,.2f}>"
        )

    def __reduce__(self) -> tuple[Any, ...]:
        return self.from_arrow, (self.to_arrow(),)

    def __copy__(self) -> Self:
        return self.from_arrow(self.to_arrow())
