"""Options that `up` shares with the foreground commands."""

import re
from collections.abc import Callable
from typing import Any, TypeVar

import click

F = TypeVar("F", bound=Callable[..., Any])

_RETENTION = {
    "snapshot_ttl": "Keep automatic snapshots this long.  [default: 7 days]",
    "job_ttl": "Keep finished jobs and their results this long.  [default: 7 days]",
    "request_ttl": "Let a write be retried under its request ID for this long.  [default: 1 hour]",
}


class Size(click.ParamType):
    name = "size"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> int:
        match = re.fullmatch(r"(\d{1,18}(?:\.\d+)?) *([KMGT]?)(?:I?B)?", str(value).upper())
        size = int(float(match[1]) * 1024 ** " KMGT".index(match[2] or " ")) if match else 0
        return (
            size if size >= 1 << 20 else self.fail(f"{value!r} is not a size such as 512M or 16G", param, ctx)
        )


def box_options(command: F) -> F:
    cores = click.option(
        "--cores", type=click.IntRange(min=1), help="Cores that the box's nodes share.  [default: all]"
    )
    memory = click.option(
        "--memory", type=Size(), help="Memory that the box's nodes share, such as 16G.  [default: half]"
    )
    return cores(memory(command))


def retention_options(command: F) -> F:
    seconds = click.FloatRange(min=0, max=1e10, min_open=True)
    for name, text in reversed(_RETENTION.items()):
        command = click.option(f"--{name.replace('_', '-')}", type=seconds, metavar="SECONDS", help=text)(
            command
        )
    return command


def take_retention(options: dict[str, Any]) -> dict[str, float]:
    """Remove the retention times from a command's options, and return those that were given."""
    return {name: value for name in _RETENTION if (value := options.pop(name)) is not None}
