"""`medoid select` and `medoid score`."""

import contextlib
from collections.abc import Callable, Container
from typing import TYPE_CHECKING, Any

import click

from medoid.cli import loading, options
from medoid.cli.display import RoundProgress, list_skipped, note, print_json
from medoid.cli.paths import TakesPaths
from medoid.cli.results import Destinations, listing
from medoid.errors import Error

if TYPE_CHECKING:
    from medoid.client.job import Job

_FILE_OPTIONS = (
    "id_column",
    "vector_column",
    "metadata",
    "attributes",
    "types",
    "id_from_path",
    "table_version",
    "on_bad_row",
    "as_given",
    "partitions",
    "expected_rows",
    "placement_key",
    "threads",
)
FOR_OTHER_FILES = (
    "id_column",
    "vector_column",
    "metadata",
    "id_from_path",
    "table_version",
    "on_bad_row",
    "as_given",
)
_PICKING_OPTIONS = ("seed", "routing", "merge_capacity", "min_gain", "avoid", "avoid_from")
_WITHOUT_MERGERS = ("balance", "stratify", "represent", "represent_ids")
TARGET = click.argument("target", nargs=-1, metavar="COLLECTION[@SNAPSHOT]")
FROM = options.together(
    click.option(
        "--from",
        "paths",
        multiple=True,
        metavar="PATH...",
        help="Read these files or folders; needs no cluster.",
    ),
    click.option("--threads", type=click.IntRange(1), metavar="N", help="Default: one for each core."),
)


@click.command(cls=TakesPaths)
@TARGET
@click.option("-k", type=int, help="How many points to pick.")
@click.option(
    "--refresh",
    metavar="JOB|FILE",
    help="Start from this result, and keep most of its picks. Its options hold, unless given anew.",
)
@options.request
@options.results
@FROM
@options.reading
@options.placing
def select(**values: Any) -> None:
    """Pick the k points that best represent a snapshot, or some files.

    Without a snapshot's name a fresh one is taken. Prints the IDs, best first, unless they go to --out.
    The options after --from apply only with it.
    """
    if values["k"] is None and values["refresh"] is None:
        raise click.UsageError("Missing option '-k'.")
    _run(values)


@click.command(cls=TakesPaths)
@TARGET
@click.option("--ids", metavar="FILE", required=True, help="The subset. Any --out file will do.")
@options.request
@options.results
@FROM
@options.reading
@options.placing
def score(**values: Any) -> None:
    """Compute the exact value of any subset, and each point's gain in the file's order.

    The options after --from apply only with it.
    """
    _run(values)


def take_files(
    values: dict[str, Any], for_others: Container[str] = ()
) -> tuple[str, list[str], dict[str, Any]]:
    """From a command's options: the collection, or else the paths and the options for reading them.

    With a collection, only the options `for_others` may be given: they are for other files than the rows'.
    """
    target, paths = values.pop("target"), values.pop("paths")
    reading = options.chosen({name: values.pop(name) for name in _FILE_OPTIONS})
    if paths and (values["with_"] or values["allow_unjudged"] or values["save_as"] is not None):
        raise click.UsageError("annotations live on a cluster, so --with and --save-as do not go with --from")
    if paths:
        return "", list(paths), reading
    if len(target) != 1:
        raise click.UsageError("name one COLLECTION[@SNAPSHOT], or files with --from")
    for name in (name for name in reading if name not in for_others):
        raise click.UsageError(f"--{name.replace('_', '-')} applies only with --from")
    return target[0], [], reading


def _run(values: dict[str, Any]) -> None:
    from medoid.client.options import IdFile, names_job
    from medoid.jobs.request import ID_LISTS, OUTSIDE
    from medoid.readers.files import find_files
    from medoid.readers.id_files import list_files

    lists = [values["ids"]] if values.get("ids") else []
    lists += [path for name in ID_LISTS for path in values[name]]
    destinations = Destinations.take_from(values)
    destinations.spare(file for path in lists for file in list_files(path))
    if (earlier := values.get("refresh")) and not names_job(earlier):
        destinations.spare(file for found in find_files(earlier) for file in found.files)
    for name in ID_LISTS:
        values[name] = tuple(map(IdFile, values[name]))
    has_sets = any(values[role] is not None for role in OUTSIDE)
    target, paths, reading = take_files(values, FOR_OTHER_FILES if has_sets else ())
    request = options.chosen(values)
    _check_applies(request, destinations)
    if paths and "detach" in request:
        raise click.UsageError("--detach needs a cluster, so it does not go with --from")
    if paths and not loading.has_cluster():
        return _run_here(paths, reading, request, destinations)
    target = loading.load(paths, reading, destinations.files) if paths else target
    _run_on_cluster(target, paths, reading, request, destinations)


def _check_applies(request: dict[str, Any], destinations: Destinations) -> None:
    selecting, out = "ids" not in request, destinations.out
    in_table = not out.lower().endswith((".txt", ".npy")) if out else selecting
    if request.get("columns") and not (
        in_table or destinations.as_json or destinations.report or "detach" in request
    ):
        raise click.UsageError(
            "--columns would go nowhere: add --json, or --out with .parquet, .csv or .jsonl"
        )
    for name in _PICKING_OPTIONS:
        if name in request and not selecting:  # accepted, so that a script can pass select's options on
            note(f"--{name.replace('_', '-')} steers only the picking, so a score does not depend on it")
    if selecting and "routing" in request and any(map(request.get, _WITHOUT_MERGERS)):
        note("--routing changes nothing, since a job with groups or a target has no mergers")


def _open_sets(
    request: dict[str, Any],
    reading: dict[str, Any],
    destinations: Destinations,
    is_collection: Callable[[str], bool],
    is_for_sets: bool = False,
) -> bool:
    """Whether any outside set is files. `reading` is for the rows' own files, unless it `is_for_sets`."""
    from medoid.client.against import open_against, open_like_rows
    from medoid.client.outside import open_set, sources_in

    files = {role: text for role, text in sources_in(request).items() if not is_collection(text)}
    for role, path in files.items():
        request[role] = open_set(path, reading, open_against if is_for_sets else open_like_rows)
        destinations.spare(request[role].files_read)
    return bool(files)


def _run_here(
    paths: list[str], reading: dict[str, Any], request: dict[str, Any], destinations: Destinations
) -> None:
    from medoid.client.local import Points
    from medoid.client.options import list_option, with_earlier
    from medoid.jobs.request import ID_LISTS

    for without_effect in ("recompute", "partial", "priority"):  # nothing is cached, half imported or shared
        request.pop(without_effect, None)
    with RoundProgress("prepare  read"):
        points = Points.read(paths, **reading)
    destinations.spare(points.files)
    list_skipped(points.skipped)
    request, earlier = with_earlier(request)
    request |= {"refresh": earlier} if earlier else {}
    _open_sets(request, reading, destinations, lambda _: False)
    for name in request.keys() & ID_LISTS:  # read once: a pipe would be empty for the assignments
        request[name] = list_option(name, request, points.schema, points.read_ids)
    listed_as = listing(request.get("columns", ()), "ids" not in request)
    request["columns"] = destinations.columns(request.get("columns", ()), points.schema.attributes)
    with RoundProgress() as progress:
        run = points.select if "ids" not in request else points.score
        result = run(**request, progress=progress.show_stages)
    same = {name: value for name, value in request.items() if name not in ("k", "ids", "timeout", "refresh")}
    # In place of "auto".
    same |= {name: getattr(result.request, name) or None for name in ("gamma", "group_parameters")}
    same["threshold"] = result.request.threshold
    destinations.deliver(result, lambda: [points.assignments(result, **same)], listed_as, near=paths)


def _run_on_cluster(
    target: str,
    paths: list[str],
    reading: dict[str, Any],
    request: dict[str, Any],
    destinations: Destinations,
) -> None:
    """`paths` are the files that it has just been loaded from, if any."""
    from medoid.client.client import Client

    detach = request.pop("detach", False)
    if detach and destinations.files:
        raise click.UsageError("--detach writes no file; give such options to `medoid jobs result` later")
    name, snapshot = options.split_target(target)
    collection = Client().collection(name)
    if paths:
        _open_sets(request, reading, destinations, lambda _: False)
    elif not _open_sets(request, reading, destinations, collection.names_collection, True) and reading:
        raise click.UsageError(f"--{next(iter(reading)).replace('_', '-')} applies only to files")
    listed_as = listing(request.get("columns", ()), "ids" not in request)
    request["columns"] = (
        destinations.columns(request.get("columns", ()), collection.schema.attributes) or None
    )
    submit = collection.submit if "ids" not in request else collection.submit_score
    with RoundProgress("prepare  snapshot"):
        job = submit(**request, snapshot=snapshot)
    if detach:
        return print_json(job.info) if destinations.as_json else click.echo(job.id)
    wait_or_cancel(job, lambda result: destinations.deliver(result, job.assignments, listed_as, paths))


def wait_or_cancel(job: "Job", deliver: Callable[[Any], None]) -> None:
    """Ctrl-C cancels the job."""
    try:
        with RoundProgress() as progress:
            result = job.wait(progress=progress.show_job)
    except KeyboardInterrupt as interrupt:
        with contextlib.suppress(Error):
            interrupt.add_note(f"job {job.id} is {job.cancel().state}")
        raise
    try:
        deliver(result)
    except Error as error:
        error.add_note(f"the result is kept: see `medoid jobs result {job.id}`")
        raise
