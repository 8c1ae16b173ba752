"""Text for people: tables on stdout, and progress on stderr."""

import contextlib
import logging
import sys
import threading
import time
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any, Self

import click
import msgspec

if TYPE_CHECKING:
    from medoid.api.jobs import JobInfo, StageTrace

_CLEAR = "\r\x1b[K"
_CONTROLS = {code: f"\\x{code:02x}" for code in (*range(32), *range(127, 160))}


def harmless(value: object) -> str:
    """Other people's text, without the characters that would steer a terminal."""
    return str(value).translate(_CONTROLS)


def print_json(value: Any) -> None:
    click.echo(msgspec.json.encode(value))


def print_table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    cells = [list(headings), *([_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        click.echo("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())


def _cell(value: object) -> str:
    if value is None:
        return "-"
    return f"{value:,}" if type(value) is int else harmless(value)


def note(message: str) -> None:
    """On a terminal it takes the place of a line of progress."""
    click.echo(_CLEAR * sys.stderr.isatty() + message, err=True)


class _Notes(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        note(harmless(record.getMessage()))


# What the client logs, such as how it read the files, is part of what every command says.
logging.getLogger("medoid.client").setLevel(logging.INFO)
logging.getLogger("medoid.client").addHandler(_Notes())


def list_skipped(rows: Iterable[object]) -> None:
    click.echo("".join(f"skipped {harmless(row)}\n" for row in rows), nl=False, err=True)


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def clock(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time))


class RoundProgress(contextlib.ExitStack):
    """One line for each stage as it ends, and one each second for what is still running."""

    def __init__(self, doing: str = "prepare") -> None:
        super().__init__()
        self._printed: set[tuple[int, str]] = set()
        self._waiting_for: str | None = None
        self._terminal, self._lock = sys.stderr.isatty(), threading.RLock()
        self._doing, self._since = f"{doing:<43}", time.monotonic()

    def __enter__(self) -> Self:
        from medoid.client.ticking import ticking

        self.callback(self._draft, "")
        self.enter_context(ticking(self._tick))
        return self

    def show_job(self, info: "JobInfo") -> None:
        if info.waiting_for and info.waiting_for != self._waiting_for:
            note(f"waiting for {info.waiting_for}")
        self._waiting_for = info.waiting_for
        self.show_stages(info.trace)

    def show_stages(self, stages: Sequence["StageTrace"]) -> None:
        with self._lock:
            for stage in stages:
                step = f"round {stage.round}" if stage.round else "prepare"
                line = f"{step}  {stage.name:<12}{stage.done:>6,} of {counted(stage.tasks, 'task'):<12}"
                if stage.done < stage.tasks:
                    self._doing = line
                    self._draft(line)
                elif (stage.round, stage.name) not in self._printed:
                    self._printed.add((stage.round, stage.name))
                    note(f"{line}{stage.seconds:7.2f} s")
                    self._since = time.monotonic()

    def _tick(self) -> None:
        with self._lock:
            if (seconds := time.monotonic() - self._since) > 0.5:
                (self._draft if self._terminal else note)(f"{self._doing}{seconds:4.0f} s so far")

    def _draft(self, line: str) -> None:
        if self._terminal:
            click.echo(_CLEAR + line, nl=False, err=True)
