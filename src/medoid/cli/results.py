"""Where a finished job's result goes."""

import os
import sys
from collections.abc import Callable, Iterable
from dataclasses import dataclass, fields
from typing import Any, Self

import click
import pyarrow as pa

from medoid.api.jobs import UNREPEATABLE
from medoid.api.results import list_size
from medoid.cli.display import counted, harmless, note
from medoid.client import writers
from medoid.client.result import Result
from medoid.errors import BadRequest
from medoid.jobs.least_gain import is_prefix
from medoid.jobs.request import PARAMETERS


@dataclass(frozen=True)
class Destinations:
    out: str | None
    assignments: str | None
    report: str | None
    as_json: bool

    @classmethod
    def take_from(cls, values: dict[str, Any], inputs: Iterable[str] = ()) -> Self:
        """From a command's options. A file that cannot be written is refused now, before the job runs."""
        self = cls(**{field.name: values.pop(field.name) for field in fields(cls)})
        if len({os.path.realpath(path) for path in self.files}) < len(self.files):
            raise BadRequest("--out, --assignments and --report must name different files")
        if self.assignments and self.assignments.lower().endswith((".txt", ".npy")):
            raise BadRequest(".txt and .npy hold only IDs; write the assignments as .parquet, .csv or .jsonl")
        read = {os.path.realpath(path) for path in inputs}
        for path in self.files:
            if os.path.realpath(path) in read:
                raise BadRequest(f"{path} is also an input, which writing it would destroy")
            (writers.check_writable if path == self.report else writers.check_table_path)(path)
        return self

    @property
    def files(self) -> list[str]:
        return [path for path in (self.out, self.assignments, self.report) if path is not None]

    def deliver(
        self, result: Result, assignments: Callable[[], Iterable[pa.Table]], list_picks: bool
    ) -> None:
        """Stdout gets JSON if asked for; else the picks, if they go to no file; else a summary."""
        if not result.repeatable:
            note(UNREPEATABLE)
        if "exclude" in result.lists:
            listed = counted(list_size(result.lists["exclude"]), "ID")
            note(f"--exclude matched {result.excluded:,} of its {listed}")
        if "given" in result.lists and result.request.allow_missing_given:
            listed = counted(list_size(result.lists["given"]), "ID")
            note(f"--given matched {result.given_points:,} of its {listed}")
        if is_prefix(result.finalist):
            note(
                "--min-gain ended the list before its first pick that gains less; later ones may gain enough"
            )
        if self.out:
            result.write(self.out)
        if self.report:
            result.write_report(self.report)
        if self.assignments:
            writers.write_tables(self.assignments, assignments())
        if self.as_json:
            click.echo(result.to_json().encode())
        elif list_picks and not self.out:
            writers.write_to(sys.stdout.buffer, ".csv" if result.columns else ".txt", [result.to_arrow()])
            sys.stdout.flush()
            note(_summary(result))
        else:
            click.echo(_summary(result))


def _summary(result: Result) -> str:
    given = f", of which {result.given_value:,.6f} from the given points" if result.given_value else ""
    name = PARAMETERS.get(result.request.objective)
    used = f", with {name} {getattr(result.request, name)!r}" if name else ""
    return (
        f"{counted(len(result.ids), 'pick')} for {counted(result.points, 'point')} of "
        f"{harmless(result.collection)}@{result.snapshot}{used}\n"
        f"value {result.value:,.6f}{given}; a random subset: about {result.random_value_estimate:,.1f}\n"
        f"job {result.job}: {counted(result.rounds, 'round')}, {result.seconds:.2f} s"
    )
