"""`medoid dedup`, `downsample` and `match`."""

import sys
from typing import Any

import click

from medoid.cli import loading, options
from medoid.cli.display import RoundProgress, list_skipped, note, print_json
from medoid.cli.paths import TakesPaths
from medoid.cli.selecting import FOR_OTHER_FILES, FROM, TARGET, take_files, wait_or_cancel
from medoid.client import writers
from medoid.client.against import FilesToMatch, open_like_rows
from medoid.client.verdicts import Verdicts
from medoid.readers.files import File

_COMMON = options.together(
    options.where,
    options.seed,
    click.option("--out", metavar="FILE", help="Write the rows: .parquet, .csv, .jsonl; .txt, .npy (IDs)."),
    options.as_json,
    options.running,
    FROM,
    options.reading,
    options.placing,
)
_UPDATE = click.option(
    "--update", metavar="NAME", help="Judge only what has changed since this annotation, with its options."
)


@click.command(cls=TakesPaths)
@TARGET
@click.option("--threshold", type=float, metavar="T", help="The least cosine of a near copy.")
@click.option("--prefer", metavar="COLUMN", help="Among near copies, keep the row with the highest value.")
@_UPDATE
@_COMMON
def dedup(**values: Any) -> None:
    """Drop near copies: every dropped row has a kept one within the threshold.

    Prints the IDs of the kept rows, unless the verdicts go to --out. The options after --from apply only
    with it.
    """
    _run("dedup", values)


@click.command(cls=TakesPaths)
@TARGET
@click.option("--keep", required=True, metavar="N|P%", help="How many rows, or a share such as 30%.")
@_COMMON
def downsample(**values: Any) -> None:
    """Keep a large share of the rows, so that every row has a kept one with a high cosine.

    Prints the IDs of the kept rows, unless the verdicts go to --out. The options after --from apply only
    with it.
    """
    _run("downsample", values)


@click.command(cls=TakesPaths)
@TARGET
@click.option("--against", metavar="FILE|COLLECTION[@SNAPSHOT]", help="The rows to look for.")
@click.option("--above", type=float, metavar="T", help="Only the rows with a cosine of T or more to one.")
@click.option("--below", type=float, metavar="T", help="Only the other rows.")
@click.option("--top", type=int, metavar="N", help="Only the N rows with the highest cosines.")
@_UPDATE
@_COMMON
def match(**values: Any) -> None:
    """Find each row's nearest among other rows, exactly.

    Prints the IDs of the rows that pass, unless they go to --out. The options after --from apply only with
    it, but for those that say how to read the files of --against.
    """
    _run("match", values)


def _run(kind: str, values: dict[str, Any]) -> None:
    out, as_json = values.pop("out"), values.pop("as_json")
    target, paths, reading = take_files(values, FOR_OTHER_FILES if kind == "match" else ())
    request = options.chosen(values)
    if paths and "update" in request:
        raise click.UsageError("annotations live on a cluster, so --update does not go with --from")
    if (needed := {"dedup": "threshold", "match": "against"}.get(kind)) and not {needed, "update"} & {
        *request
    }:
        raise click.UsageError(f"Missing option '--{needed}'.")
    if (detach := request.pop("detach", False)) and (paths or out):
        raise click.UsageError("--detach goes with neither --from nor --out; see `medoid jobs result`")
    if out:
        writers.check_table_path(out)
    if paths and not loading.has_cluster():
        for without_effect in ("recompute", "priority"):
            request.pop(without_effect, None)
        return deliver(_run_here(kind, paths, reading, request, out), out, as_json)
    from medoid.client.client import Client

    if paths:
        _open_against(request, reading, out)
        target, reading = loading.load(paths, reading, [out] if out else []), {}
    name, snapshot = options.split_target(target)
    with RoundProgress("prepare  snapshot"):
        collection = Client().collection(name)
        if "against" in request and not paths and not collection.names_collection(request["against"]):
            request["against"] = collection.files_to_match(request["against"], reading, request.get("update"))
        elif reading:
            raise click.UsageError(f"--{next(iter(reading)).replace('_', '-')} applies only to files")
        elif kind == "match" and "against" not in request:
            request["against"] = collection.files_matched(request["update"])
        if isinstance(request.get("against"), FilesToMatch):
            _spare(request["against"].source.files_read, out)
        job = getattr(collection, f"submit_{kind}")(**request, snapshot=snapshot)
    if detach:
        return print_json(job.info) if as_json else click.echo(job.id)
    wait_or_cancel(job, lambda verdicts: deliver(verdicts, out, as_json, "save_as" in request))


def _run_here(
    kind: str, paths: list[str], reading: dict[str, Any], request: dict[str, Any], out: str | None
) -> Verdicts:
    from medoid.client.local import Points

    request.pop("partial", None)
    with RoundProgress("prepare  read"):
        points = Points.read(paths, **reading)
        _open_against(request, reading, out)
    _spare(points.files, out)
    list_skipped(points.skipped)
    with RoundProgress() as progress:
        return getattr(points, kind)(**request, progress=progress.show_stages)


def _open_against(request: dict[str, Any], reading: dict[str, Any], out: str | None) -> None:
    if "against" in request:
        request["against"] = open_like_rows(request["against"], reading)
        _spare(request["against"].files_read, out)


def _spare(inputs: list[File], out: str | None) -> None:
    writers.refuse_inputs([out] if out else [], inputs)


def deliver(verdicts: Verdicts, out: str | None, as_json: bool, is_saved: bool = False) -> None:
    """Stdout gets JSON if asked for; else the IDs, if the rows go nowhere else; else a summary."""
    summary = f"{verdicts}, in {verdicts.seconds:.1f} s"
    if verdicts.copies_left_estimate is not None:
        left = f"{verdicts.copies_left_estimate:,} ± {verdicts.copies_left_error:,}"
        summary += f"\nby a sample, {left} of the kept rows still have a kept near copy"
    if verdicts.value_estimate is not None:
        summary += (
            f"\ntheir value is at least {verdicts.assigned_value:,.1f}, by the representatives given, and by "
            f"a sample about {verdicts.value_estimate:,.1f} ± {verdicts.value_error:,.1f}"
        )
    if out:
        verdicts.write(out)
    if as_json:
        click.echo(verdicts.to_json())
    elif out or is_saved or verdicts.updated:
        click.echo(summary)
    else:
        note(summary)
        writers.write_to(sys.stdout.buffer, ".txt", verdicts.passing())
