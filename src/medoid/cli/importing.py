"""`medoid import`, `medoid imports` and `medoid export`."""

import contextlib
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

import click
from tqdm import tqdm

from medoid.api.transfers import TransferInfo
from medoid.cli import options
from medoid.cli.display import clock, counted, list_skipped, note, print_json, print_table
from medoid.client.client import Client
from medoid.client.exporter import Exported
from medoid.client.importer import Imported
from medoid.client.transfer import Transfer

_LOG_EVERY = 5.0  # seconds between progress lines, where stderr is not a terminal
_WORKERS = click.Choice(["nodes", "client"])
_DETACH = click.option("--detach", is_flag=True, help="Leave it to the nodes, and print the transfer's ID.")


@click.command("import")
@click.argument("collection")
@click.argument("paths", nargs=-1, required=True, metavar="PATH...")
@click.option("--annotates", metavar="COLLECTION", help="The files have IDs and columns for its rows.")
@options.reading
@click.option(
    "--replace", is_flag=True, help="Take the place of earlier files of the same names, or of a table."
)
@click.option("--skip-known", is_flag=True, help="Pass over unchanged files that were imported before.")
@click.option("--read-by", type=_WORKERS, help="By default the nodes, if all files lie in allowed locations.")
@_DETACH
@options.placing
@options.as_json
def import_(collection: str, paths: tuple[str, ...], as_json: bool, detach: bool, **values: Any) -> None:
    """Load files or folders of embeddings into a collection, which is created if need be.

    Reads Parquet, Arrow, .npy and .npz shards with metadata, JSONL, CSV, fvecs and fbin. Other scalar
    columns become attributes. Writing an ID again replaces its point. Run a stopped import again to resume.

    A PATH may be a Lance, Delta or Iceberg table. Importing another version deletes the rows that it lacks.
    """
    if detach:
        _refuse_client(values.pop("read_by"))
        return _print_detached(Client().submit_import(collection, paths, **options.chosen(values)), as_json)
    began = time.monotonic()
    with row_progress() as progress:
        done = Client().import_files(collection, paths, progress=progress, **options.chosen(values))
    list_skipped(done.skipped)
    for other in done.others_unfinished:
        note(f"import {other} is unfinished and holds off snapshots; see `medoid imports list {collection}`")
    for other in done.superseded:
        note(f"an earlier run on these paths still takes room: `medoid imports abandon {collection} {other}`")
    if as_json:
        return print_json(vars(done) | {"skipped": [bad._asdict() for bad in done.skipped]})
    facts = [f"replaced {done.replaced:,}"]
    facts += [f"deleted {done.deleted:,} that it no longer has"] if done.deleted else []
    facts += [f"{done.gave_way:,} gave way to later writes"] if done.gave_way else []
    facts += [f"skipped {done.expected_rows - done.rows:,}"] if done.expected_rows > done.rows else []
    facts += [f"passed over {counted(done.known_files, 'known file')}"] if done.known_files else []
    facts += [f"{done.resumed:,} were written by an earlier run"] if done.resumed else []
    facts += ["read by the nodes"] if done.transfer and done.rows else []
    seconds = time.monotonic() - began
    of = f" of {done.table}" if done.table else ""
    click.echo(
        f"imported {counted(done.rows, 'row')}{of} into {collection} in {seconds:.1f} s; {', '.join(facts)}"
    )


def _refuse_client(by: str | None) -> None:
    if by == "client":
        raise click.UsageError("--detach leaves the work to the nodes, so the client cannot do it")


def _print_detached(transfer: Transfer, as_json: bool) -> None:
    print_json(transfer.info) if as_json else click.echo(transfer.id)
    note(f"To follow it: medoid transfers wait {transfer.id}")


@click.group()
def imports() -> None:
    """List or abandon unfinished imports. Such an import has changed nothing."""


@imports.command("list")
@click.argument("collection", required=False)
@options.as_json
def list_imports(collection: str | None, as_json: bool) -> None:
    """List the unfinished imports of one collection, or of all."""
    client = Client()
    names = [collection] if collection else [info.name for info in client.collections()]
    infos = [info for name in names for info in client.collection(name).imports()]
    if as_json:
        return print_json(infos)
    print_table(
        ("collection", "import", "started", "rows", "source"),
        ((info.collection, info.import_id, clock(info.started), info.rows, info.source) for info in infos),
    )


@imports.command()
@click.argument("collection")
@click.argument("import_id", metavar="IMPORT")
def abandon(collection: str, import_id: str) -> None:
    """Give up an import, and discard what it has staged."""
    Client().collection(collection).abandon_import(import_id)
    click.echo(f"abandoned import {import_id}")


@click.command()
@click.argument("target", metavar="COLLECTION[@SNAPSHOT]")
@click.argument("folder", metavar="FOLDER|URL")
@options.where
@click.option(
    "--columns", metavar="A,B", callback=options.names, help="Only the IDs and these attributes, or `vector`."
)
@options.with_annotations
@options.allow_unjudged
@options.partial
@click.option("--write-by", type=_WORKERS, help="By default the nodes, if they are allowed to write there.")
@_DETACH
@options.as_json
def export(target: str, folder: str, as_json: bool, detach: bool, **values: Any) -> None:
    """Write a snapshot's rows as Parquet files, which `import` reads back to the same digest.

    Without a snapshot's name a fresh one is taken. Run a stopped export again to resume.
    """
    name, values["snapshot"] = options.split_target(target)
    if detach:
        _refuse_client(values.pop("write_by"))
        return _print_detached(Client().submit_export(name, folder, **options.chosen(values)), as_json)
    began = time.monotonic()
    with row_progress() as progress:
        done = Client().export(name, folder, progress=progress, **options.chosen(values))
    if as_json:
        return print_json(done)
    earlier = f"; {done.resumed:,} were written by an earlier run" if done.resumed else ""
    by = "; written by the nodes" if done.transfer else ""
    is_whole = not (values["where"] or values["columns"] is not None or values["with_"])
    digest = f", digest {done.digest}" if is_whole else ""  # it is the whole snapshot's
    click.echo(
        f"exported {counted(done.rows, 'row')} of {name}@{done.snapshot} as {counted(done.files, 'file')} "
        f"in {time.monotonic() - began:.1f} s{digest}{earlier}{by}"
    )


@contextlib.contextmanager
def row_progress() -> Iterator[Callable[[Imported | Exported | TransferInfo], None]]:
    pause = 0.2 if sys.stderr.isatty() else _LOG_EVERY
    with tqdm(unit=" rows", unit_scale=True, mininterval=pause, delay=pause, leave=False) as bar:

        def show(state: Imported | Exported | TransferInfo) -> None:
            bar.total = state.expected_rows and max(state.expected_rows, state.rows)
            if isinstance(state, Imported) and not state.transfer:
                bar.set_postfix_str(f"{state.bytes_sent / 1e6:,.0f} MB sent", refresh=False)
            bar.update(state.rows - bar.n)

        yield show
