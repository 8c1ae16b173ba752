"""`medoid collection`, `snapshot`, `describe` and `delete`."""

import contextlib
import functools
from collections.abc import Iterator

import click

from medoid.api.operations import some_of
from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.cli import options
from medoid.cli.display import clock, counted, print_json, print_table
from medoid.cli.losses import loss_lines
from medoid.client.client import Client
from medoid.client.collection import Collection
from medoid.errors import NotFound
from medoid.rows.describe import AttributeSummary

_COLLECTION = click.argument("name", metavar="COLLECTION")
_SHOWN_VALUES = 5
_SHOWN_LENGTH = 30


@click.group()
def collection() -> None:
    """List, copy or drop collections, or accept a loss."""


@collection.command("list")
@options.as_json
def list_collections(as_json: bool) -> None:
    """List the collections. Their row counts may lag by a few seconds."""
    infos = Client().collections()
    if as_json:
        return print_json(infos)
    print_table(
        ("collection", "owner", "rows", "dim", "vectors", "IDs", "partitions", "annotates"),
        (
            (
                c.name,
                c.owner,
                c.rows,
                *((c.schema.dim, c.schema.vector_type) if c.schema.dim else (None, None)),
                c.schema.id_type,
                c.partitions,
                c.annotates,
            )
            for c in infos
        ),
    )


@collection.command()
@_COLLECTION
def drop(name: str) -> None:
    """Delete a collection with all its snapshots."""
    Client().drop_collection(name)
    click.echo(f"dropped {name}")


@collection.command()
@click.argument("annotation")
@_COLLECTION
def link(annotation: str, name: str) -> None:
    """Say that an annotation's column `nearest` holds a collection's IDs, so that its purges reach them."""
    Client().collection(annotation).link(name)
    click.echo(f"purges of {name} now reach `nearest` in {annotation}")


@collection.command("accept-loss")
@_COLLECTION
@click.option("--keep-outdated", is_flag=True, help="Go on if rows that a lost write outdated must stay.")
@options.as_json
def accept_loss(name: str, keep_outdated: bool, as_json: bool) -> None:
    """Give up the files with no copy on any node that is not removed. For admins; it cannot be undone."""
    went = Client().accept_loss(name, keep_outdated=keep_outdated)
    if as_json:
        return print_json(went)
    click.echo("\n".join(loss_lines(went)))


@collection.command()
@click.argument("source", metavar="COLLECTION[@SNAPSHOT]")
@click.argument("to", metavar="NEW_COLLECTION")
@click.option("--partitions", type=int, metavar="P", help="A fixed count. Default: by the rows, and growing.")
def copy(source: str, to: str, partitions: int | None) -> None:
    """Copy the rows into a new collection, say one with more partitions. Run it again to resume."""
    from medoid.cli.importing import row_progress

    name, at = options.split_target(source)
    with row_progress() as progress:
        done = Client().copy_collection(name, to, snapshot=at, partitions=partitions, progress=progress)
    click.echo(f"copied {counted(done.rows, 'row')} from {source} to {to}")


@click.group()
def snapshot() -> None:
    """Create, list or delete snapshots."""


@snapshot.command()
@_COLLECTION
@click.argument("snapshot_name", metavar="NAME")
@click.option("--partial", is_flag=True, help="Go ahead without the rows of an unfinished import.")
@options.as_json
def create(name: str, snapshot_name: str, partial: bool, as_json: bool) -> None:
    """Name the collection's rows as they are now. A name is never used twice."""
    info = Client().collection(name).snapshot(snapshot_name, partial=partial)
    if as_json:
        return print_json(info)
    click.echo(f"created {name}@{info.name}: {counted(info.rows, 'row')}, digest {info.digest}")
    for table in info.tables:
        click.echo(f"it has {table}")


@snapshot.command("list")
@_COLLECTION
@options.as_json
def list_snapshots(name: str, as_json: bool) -> None:
    """List a collection's snapshots, oldest first."""
    infos = Client().collection(name).snapshots()
    if as_json:
        return print_json(infos)
    print_table(
        ("snapshot", "rows", "created", "digest"),
        ((info.name, info.rows, clock(info.created), info.digest) for info in infos),
    )


@snapshot.command("delete")
@_COLLECTION
@click.argument("snapshot_name", metavar="NAME")
def delete_snapshot(name: str, snapshot_name: str) -> None:
    """Delete a snapshot."""
    Client().collection(name).delete_snapshot(snapshot_name)
    click.echo(f"deleted {name}@{snapshot_name}")


@click.command()
@click.argument("target", metavar="COLLECTION[@SNAPSHOT]")
@options.partial
@options.with_annotations
@options.as_json
def describe(target: str, with_: tuple[str, ...], partial: bool, as_json: bool) -> None:
    """Show the number of rows, and each attribute's type, nulls, range and common values."""
    name, at = options.split_target(target)
    found = Client().collection(name).describe(at, partial=partial, with_=with_)
    if as_json:
        return print_json(found)
    vectors = f"of {found.dim} x {found.vector_type}" if found.dim else "with no vectors"
    click.echo(f"{target}: {counted(found.rows, 'row')} {vectors}, {found.id_type} IDs")
    if found.attributes:
        print_table(
            ("attribute", "type", "nulls", "distinct", "min", "max", "most common"),
            (
                (
                    column,
                    a.type,
                    a.nulls,
                    "many" if a.distinct is None else a.distinct,
                    _short(a.min),
                    _short(a.max),
                    _common(a),
                )
                for column, a in found.attributes.items()
            ),
        )


def _common(attribute: AttributeSummary) -> str:
    bound = "+" if attribute.approximate else ""
    entries = [entry for entry in attribute.common[:_SHOWN_VALUES] if entry.count > 1]
    return ", ".join(f"{_short(entry.value)} ({entry.count:,}{bound})" for entry in entries)


def _short(value: object) -> str | None:
    if value is None:
        return None
    text = f"{value:.6g}" if isinstance(value, float) else str(value)
    return text if len(text) <= _SHOWN_LENGTH else text[: _SHOWN_LENGTH - 3] + "..."


@click.command()
@_COLLECTION
@click.option("--ids", metavar="FILE", required=True, help="The IDs. Any --out file will do.")
@click.option(
    "--purge",
    is_flag=True,
    help="Erase them from the nodes' files and the backups too. Snapshots that hold them are retired.",
)
@click.option("--dry-run", is_flag=True, help="With --purge: change nothing, and say what it would touch.")
@click.option("--allow-unmatched", is_flag=True, help="Go ahead if a list holds no ID, or names no row.")
@click.option(
    "--dropped", is_flag=True, help="Purge your dropped collection, if another team has its name now."
)
@options.as_json
def delete(name: str, ids: str, dropped: bool, as_json: bool, **how: bool) -> None:
    """Delete points by ID. Earlier snapshots keep them; those that do are named."""
    announce = functools.cache(lambda step: click.echo(f"purging: {step}", err=True))
    points = Client().dropped_collection(name) if dropped else _to_delete_from(name, how["purge"])
    deleted = points.delete(ids, progress=lambda info: announce(info.explained()), **how)
    if as_json:
        return print_json(deleted)
    if deleted.purges:
        return click.echo("\n".join(line for info in deleted.purges for line in _purge_lines(info)))
    click.echo(f"deleted {counted(deleted.rows, 'ID')} from {name}, counting any that were not there")
    if deleted.rows and not (deleted.snapshots or deleted.unchecked):
        click.echo("no snapshot holds any of them")
    for holder, count in deleted.snapshots.items():
        click.echo(f"snapshot {holder} still holds {count:,} of them")
    if deleted.more_automatic:
        click.echo(f"so do {counted(deleted.more_automatic, 'older automatic snapshot')}, until they expire")
    for holder in deleted.unchecked:
        click.echo(f"snapshot {holder} could not be searched just now, and may hold some")


def _to_delete_from(name: str, is_purge: bool) -> Collection:
    try:
        return Client().collection(name)
    except NotFound:
        if is_purge:
            with contextlib.suppress(NotFound):
                return Client().dropped_collection(name)
        raise


def _purge_lines(info: PurgeInfo) -> Iterator[str]:
    def did(verb: str) -> str:
        return f"would {verb}" if info.state == "dry-run" else verb.removesuffix("e") + "ed"

    def naming(names: list[str], before: str = "") -> str:
        return f" ({before}{some_of(names, MOST_NAMED)})" if names else ""

    yield f"{info.matched or 0:,} of {counted(info.ids, 'ID')} matched in {info.collection}"
    yield f"{did('retire')} {counted(info.snapshots, 'snapshot')}{naming(info.named)}"
    yield f"{did('erase')} {counted(info.results, 'result')}{naming(info.kept_erased, 'kept: ')}"
    if info.kept_unrepeatable:
        yield f"{did('mark')} kept results as no longer repeatable{naming(info.kept_unrepeatable)}"
    if info.annotations:
        yield f"{did('remove')} the entries that name the rows from annotations{naming(info.annotations)}"
    if info.backups:
        yield f"{did('remove')} the rows from backups, which keep all others{naming(info.backups)}"
    yield info.explained()
