"""Options that `up` shares with the foreground commands."""

import math
import re
from typing import Any

import click

from medoid.cli.options import together


class _Seconds(click.FloatRange):
    def __init__(self, most: float) -> None:
        super().__init__(min=0, max=most, min_open=True)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        if math.isnan(seconds := super().convert(value, param, ctx)):  # it passes every range
            self.fail(f"{value!r} is not a number of seconds", param, ctx)
        return seconds


_SECONDS = _Seconds(1e10)
_LEASED = {"request_ttl": _Seconds(9e9)}  # etcd grants no longer lease
_RETENTION = {
    "snapshot_ttl": "Keep automatic snapshots at least this long.  [default: 7 days]",
    "job_ttl": "Keep finished jobs and their results this long.  [default: 7 days]",
    "request_ttl": "Let a write be retried under its request ID for this long.  [default: 1 hour]",
    "backup_every": "Back the catalog up into the recovery location this often.  [default: 1 hour]",
    "remove_after": "Remove a node that has been dead this long, once its files have their copies again.  "
    "[default: 1 hour]",
}


class Size(click.ParamType):
    name = "size"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> int:
        match = re.fullmatch(r"(\d{1,18}(?:\.\d+)?) *([KMGT]?)(?:I?B)?", str(value).upper())
        size = int(float(match[1]) * 1024 ** " KMGT".index(match[2] or " ")) if match else 0
        if size < 1 << 20:
            self.fail(f"{value!r} is not a size such as 512M or 16G", param, ctx)
        return size


class Duration(click.ParamType):
    name = "duration"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        match = re.fullmatch(r"(\d{1,9}(?:\.\d+)?) *([smhd])", str(value))
        if not (match and float(match[1])):
            self.fail(f"{value!r} is not a duration such as 90s, 30m, 12h or 7d", param, ctx)
        return float(match[1]) * {"s": 1, "m": 60, "h": 3_600, "d": 86_400}[match[2]]


_ROOM = {
    "catalog_room": "What the teams' quotas in the catalog add up to, at most.  [default: 4G]",
    "disk_room": "The same on the nodes, counting every copy.  [default: what the disks hold]",
}

box_options = together(
    click.option("--cores", type=click.IntRange(1), help="Cores that the box's nodes share.  [default: all]"),
    click.option("--memory", type=Size(), help="Memory that they share, such as 16G.  [default: half]"),
)

retention_options = together(
    *(
        click.option(
            f"--{name.replace('_', '-')}", type=_LEASED.get(name, _SECONDS), metavar="SECONDS", help=text
        )
        for name, text in _RETENTION.items()
    ),
    *(click.option(f"--{name.replace('_', '-')}", type=Size(), help=text) for name, text in _ROOM.items()),
)


def take_retention(options: dict[str, Any]) -> dict[str, float]:
    """Remove the retention times and rooms from a command's options, and return those that were given."""
    return {name: value for name in _RETENTION | _ROOM if (value := options.pop(name)) is not None}
