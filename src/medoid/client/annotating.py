"""Importing files into an annotation."""

from collections.abc import Mapping
from functools import partial
from typing import Any

from medoid.api.collections import BeginImport
from medoid.client.collection import Collection
from medoid.client.importer import Import, Imported, Progress
from medoid.client.transport import Transport
from medoid.errors import BadRequest
from medoid.readers.entries import EntryFiles
from medoid.readers.files import shown
from medoid.readers.source import ReadOptions
from medoid.rows.schema import Schema

_OPTIONS = ("id_column", "attributes", "on_bad_row")


def import_entries(
    transport: Transport,
    name: str,
    annotation: Collection | None,
    parent: Collection,
    paths: list[str],
    options: Mapping[str, Any],
    progress: Progress | None,
) -> Imported:
    """The annotation is made only once the files have been opened."""
    if annotation and annotation.info.annotates_uid != parent.info.uid:
        but = ", but of an earlier collection of that name" * (annotation.info.annotates == parent.name)
        raise BadRequest(f"{name!r} exists, and is no annotation of {parent.name!r}{but}")
    for option in (
        option for option, value in options.items() if value is not None and option not in _OPTIONS
    ):
        raise BadRequest(f"--{option.replace('_', '-')} does not apply to an annotation")
    if (on_bad_row := options.get("on_bad_row", "refuse")) not in ("refuse", "skip"):
        raise BadRequest(f"on_bad_row is 'refuse' or 'skip', not {on_bad_row!r}")
    wanted = options.get("attributes")
    reading = ReadOptions(
        id_column=options.get("id_column"),
        attributes=[wanted] if isinstance(wanted, str) else wanted,
        skip_bad_rows=on_bad_row == "skip",
    )
    files = EntryFiles(
        paths, reading, annotation.schema if annotation else Schema(dim=0, id_type=parent.schema.id_type)
    )
    source = f"{len(files.files):,} files of entries from {shown(files.files[0].path)}"
    annotation = annotation or parent.annotate(name, files.schema.attributes)
    begin = BeginImport(fingerprint=files.fingerprint, source=source)
    running = Import(transport, annotation, begin, [files.id_column], files.files[0])
    feeds = [partial(files.batches, shard) for shard in files.shards]
    done = running.run(feeds, sum(shard.rows for shard in files.shards), progress)
    done.ignored_columns = files.ignored_columns
    return done
