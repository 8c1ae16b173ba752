"""Where a finished job's result goes."""

import sys
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, fields
from typing import Any, Self

import click
import pyarrow as pa
from msgspec import UNSET

from medoid.api.results import list_size
from medoid.cli.display import counted, harmless, note
from medoid.client import writers
from medoid.client.result import Result
from medoid.errors import BadRequest
from medoid.jobs.request import NEAR_COPY, PARAMETERS
from medoid.readers.files import File


@dataclass(frozen=True)
class Destinations:
    out: str | None
    assignments: str | None
    report: str | None
    image_column: str | None
    text_column: str | None
    group_column: str | None
    as_json: bool

    @classmethod
    def take_from(cls, values: dict[str, Any]) -> Self:
        """From a command's options. A file that cannot be written is refused now, before the job runs."""
        self = cls(**{field.name: values.pop(field.name) for field in fields(cls)})
        if len(set(map(writers.resolved, self.files))) < len(self.files):
            raise BadRequest("--out, --assignments and --report must name different files")
        if self.assignments and self.assignments.lower().endswith((".txt", ".npy")):
            raise BadRequest(".txt and .npy hold only IDs; write the assignments as .parquet, .csv or .jsonl")
        if self._shown and not self.report:
            raise BadRequest(f"--{next(iter(self._shown)).replace('_', '-')} applies only with --report")
        for path in self.files:
            (writers.check_writable if path == self.report else writers.check_table_path)(path)
        return self

    def spare(self, inputs: Iterable[File]) -> None:
        """Refuse to write over any of the files that are read."""
        writers.refuse_inputs(self.files, inputs)

    @property
    def files(self) -> list[str]:
        return [path for path in (self.out, self.assignments, self.report) if path is not None]

    @property
    def _shown(self) -> dict[str, str]:
        names = ("image_column", "text_column", "group_column")
        return {name: getattr(self, name) for name in names if getattr(self, name) is not None}

    def columns(self, asked: Sequence[str], attributes: Collection[str] = ()) -> list[str]:
        """Those that the user asked for, and then the report's."""
        return list(
            dict.fromkeys(
                [*asked, *(name for name in self._shown.values() if name != "id" or name in attributes)]
            )
        )

    def deliver(
        self,
        result: Result,
        assignments: Callable[[], Iterable[pa.Table]],
        listed_as: str | None,
        near: Sequence[str] = (),
    ) -> None:
        """Stdout gets JSON if asked for; else the picks, if they go to no file; else a summary."""
        if "exclude" in result.lists:
            listed = counted(list_size(result.lists["exclude"]), "ID")
            note(f"--exclude matched {result.excluded:,} of its {listed}")
        if "given" in result.lists and result.request.allow_missing_given:
            listed = counted(list_size(result.lists["given"]), "ID")
            note(f"--given matched {result.given_points:,} of its {listed}")
        if result.near_copies is not None:
            advice = "; --avoid keeps them out" * bool(
                result.near_copies and result.request.avoid_threshold is UNSET
            )
            note(
                f"{result.near_copies:,} of the {counted(len(result.ids), 'pick')} are near copies of the "
                f"target's rows (cosine {NEAR_COPY} or more){advice}"
            )
        if self.out:
            result.write(self.out)
        if self.report:
            result.write_report(self.report, **self._shown, near=near)
        if self.assignments:
            writers.write_tables(self.assignments, assignments())
        if self.as_json:
            click.echo(result.to_json().encode())
        elif listed_as and not self.out:
            writers.write_to(sys.stdout.buffer, listed_as, [result.to_arrow()])
            sys.stdout.flush()
            note(_summary(result))
        else:
            click.echo(_summary(result))


def listing(columns: Sequence[str], is_select: bool) -> str | None:
    """The format in which stdout gets the picks."""
    return None if not is_select else ".csv" if columns else ".txt"


def _summary(result: Result) -> str:
    given = f", of which {result.given_value:,.6f} from the given points" if result.given_value else ""
    name = PARAMETERS.get(result.request.objective)
    used = f", with {name} {getattr(result.request, name)!r}" if name else ""
    if own := result.request.group_parameters:
        used += f", and another for each of {counted(len(own), 'group')}"
    return (
        f"{counted(len(result.ids), 'pick')} for {counted(result.points, 'point')} of "
        f"{harmless(result.collection)}@{result.snapshot}{used}\n"
        f"value {result.value:,.6f}{given}; a random subset: about {result.random_value_estimate:,.1f}\n"
        f"job {result.job}: {counted(result.rounds, 'round')}, {result.seconds:.2f} s"
    )
