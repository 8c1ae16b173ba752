"""Importing files into an annotation."""

import contextlib
import logging
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, cast

from medoid.api.collections import CollectionInfo, Link
from medoid.client.collection import Collection
from medoid.client.cosines import has_cosines_to
from medoid.client.file_import import FileImport
from medoid.client.importer import Imported, Progress
from medoid.client.nearest import Links, links_of
from medoid.client.options import FileOptions, file_options
from medoid.client.transport import Transport, path_of
from medoid.errors import BadRequest, Conflict, NotFound
from medoid.readers.files import reading
from medoid.readers.id_files import refuse_rivals
from medoid.readers.source import Source
from medoid.rows.annotating import NEAREST
from medoid.rows.columns import MATCHES, listed
from medoid.rows.schema import Schema

_OPTIONS = ("id_column", "attributes", "types", "on_bad_row", "as_given", "expected_rows", "table_version")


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
    if annotation:
        _require_parent(annotation, parent)
    for option in (
        option
        for option, value in options.items()
        if value is not None and option not in (*_OPTIONS, "replace")
    ):
        raise BadRequest(f"--{option.replace('_', '-')} does not apply to an annotation")
    given = cast(FileOptions, {option: options.get(option) for option in _OPTIONS})
    into = annotation.schema if annotation else Schema(dim=0, id_type=parent.schema.id_type)

    def target(source: Source) -> Collection:
        if options.get("replace") and not source.tables:
            raise BadRequest("--replace does not apply to an annotation, unless its entries are in a table")
        if given["id_column"] is None:
            _refuse_other_ids(source, parent.info)
        found = annotation or _create_or_join(transport, name, parent, source.schema)
        if NEAREST in source.schema.attributes:
            links = links_of(transport, source, parent.name)
            fits, as_given = partial(has_cosines_to, transport, source, parent), bool(given["as_given"])
            _link(found, links.sure or _by_unsure(links, source, found, fits, as_given))
        return found

    with (files := FileImport(transport, name, annotation, bool(options.get("replace")))).in_turn(
        parent.name
    ):
        return files.run(paths, file_options(given), into, target, progress)


def _create_or_join(transport: Transport, name: str, parent: Collection, schema: Schema) -> Collection:
    try:
        return parent.annotate(name, schema.attributes)
    except Conflict:  # another import has just created it
        found = Collection(transport, transport.call("GET", path_of("collections", name), CollectionInfo))
    _require_parent(found, parent)
    return found


def _require_parent(annotation: Collection, parent: Collection) -> None:
    if annotation.info.annotates_uid != parent.info.uid:
        but = ", but of an earlier collection of that name" * (annotation.info.annotates == parent.name)
        raise BadRequest(f"{annotation.name!r} exists, and is no annotation of {parent.name!r}{but}")


def _by_unsure(
    found: Links,
    source: Source,
    annotation: Collection,
    fits: Callable[[str], bool],
    as_given: bool,
) -> set[Link]:
    """Several answers fit the files, or a purge has taken some. Unlinked, they would keep purged IDs."""
    erased = found.erased
    names = found.rivals or sorted({link.to for links in erased for link in links})
    if not names or as_given or annotation.refresh().linked_to:
        return set()
    is_answer = all(set(shard.columns) >= MATCHES for shard in source.files if shard.rows)
    if not (is_answer and all(erased) and len(names) == 1 and fits(names[0])):
        why = "which gave the same answer" if found.rivals else "whose answer is gone"
        raise BadRequest(
            f"these files may be from a match against {listed(names)}, {why}. If `{NEAREST}` "
            f"holds IDs of a collection, run `medoid collection link {annotation.name} COLLECTION`, and "
            "import again. If it does not, add --as-given"
        )
    logging.getLogger(__name__).warning(
        f"`{NEAREST}` is linked to {names[0]!r}, since the answer of a match against it is gone, and "
        "these files have its cosines"
    )
    return {link for links in erased for link in links}


def _link(annotation: Collection, links: set[Link]) -> None:
    for each in links:
        with contextlib.suppress(NotFound):  # the files are from another cluster
            annotation.link(each.to, uid=each.uid)
    if not (links or annotation.info.linked_to):
        logging.getLogger(__name__).warning(
            f"if `{NEAREST}` holds IDs of a collection, its purges reach them only after "
            f"`medoid collection link {annotation.name} COLLECTION`"
        )


def _refuse_other_ids(source: Source, parent: CollectionInfo) -> None:
    """As for a list of IDs, but a column is not doubted just because the rows lack it."""
    name, imported, schema = source.id_column or "", parent.id_columns or [], parent.schema
    unstored = parent.left_out_columns or ()
    for reader in (shard.vectors for shard in source.files if shard.rows and imported != [name]):
        with reading(reader.file.name):
            advice = "name the column with the rows' IDs, with --id-column"
            refuse_rivals(reader, name, schema.id_type, schema.attributes, imported, unstored, advice)
