"""What a kind of job says about itself. `kinds` lists them all."""

from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

from medoid.jobs.request import Request, columns_read, without_picking
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.schema import Schema


class Options(Protocol):
    def check(self, schema: Schema) -> None:
        """Raises BadRequest."""


@dataclass(frozen=True)
class Kind:
    next_stage: Callable[[Job, Reports], Stage | None]
    run_task: Callable[[Job, str, Task, Inputs], Output]
    """Both are pure: see `tasks`."""
    resolve: Callable[[Request], Request] = without_picking
    """Fills in a checked request's defaults, and clears what does not apply. It is idempotent."""
    attributes: Callable[[Job], Collection[str]] = lambda job: columns_read(job.request)
    """Those that a node loads with a share."""
    sure_stages: Callable[[Job], Iterable[Stage]] | None = None
    """Stages that are sure to run, each at its least memory. Without it, only the first is checked ahead."""
    checkpoints: Collection[str] = ()
    """Once one of these stages is done, no later task pulls from an earlier stage that is not one of them."""
    uses_frame: bool = False
    """Its tasks may name the attachment "frame"."""
    makes_frame: bool = False
    """Other jobs wait for it, so it goes before them."""
    shows_paces: bool = False
    """It works all boxes alike, so its times tell the next job which are slow."""
    moves_all_rows: bool = False
    """Its outputs take several times the room of its snapshot, so few large ones run at once."""
    options: type[Options] | None = None
    """A struct with the fields that `Job.options` may have."""
    figures: Callable[[Job, Sequence[bytes]], dict[str, Any]] | None = None
    """For a kind that gives *verdicts*: its last stage's outputs are rows, too many for one process to hold.
    From that stage's reports, this gives the fields of `Verdicts` that tell of them."""
