"""Python's objects in place of paths."""

import os
import posixpath
import re
from functools import partial
from typing import Any, Self
from urllib.parse import unquote

from medoid.errors import BadRequest
from medoid.readers.files import shown
from medoid.readers.known import digest
from medoid.readers.tables.delta import Delta, id_in_log
from medoid.readers.tables.iceberg import Iceberg
from medoid.readers.tables.lance import as_lance, branch_of, stamp_of
from medoid.readers.tables.places import Places
from medoid.readers.tables.table import Table, by_library, library
from medoid.rows.foreign import table_kind


class InPython(str):
    """An object where a path is due. As text it is that of its table, if it has one."""

    value: Any
    version: str | None
    sign: str | None
    """The last of its table's `signs`."""

    def __new__(cls, value: Any) -> Self:
        url, version, sign = f"python://{type(value).__name__}", None, None
        match table_kind(value):
            case "Lance":
                with by_library("Lance", shown(value.uri)):
                    url = value.uri.rstrip("/") + branch_of(value)
                    version, sign = f"0{value.version}", stamp_of(value)  # with a zero, it is no tag
            case "Delta":
                url, version, sign = value.table_uri, str(value.version()), digest(value.metadata().id)
            case "Iceberg":
                # That file has its current version.
                url, sign = value.metadata_location, str(value.metadata.table_uuid)
        self = super().__new__(cls, _path_of(url, is_quoted=table_kind(value) != "Iceberg"))
        self.value, self.version, self.sign = value, version, sign
        return self

    def version_with(self, asked: str | None) -> str | None:
        if asked is not None and self.version is not None:
            name = type(self.value).__name__
            raise BadRequest(f"this {name} has a version already: open it at the one that is wanted")
        return self.version


def _path_of(url: str, is_quoted: bool) -> str:
    path = re.sub("^file:(//)?(?=/)", "", url)
    is_url = path != url or re.fullmatch("[^?#]+://[^?#]+", url)  # a query stays as it is spelled
    path = unquote(path) if is_quoted and is_url else path
    return re.sub("^s3a://", "s3://", path).rstrip("/") if "://" in path else os.path.abspath(path)


def table_of(given: InPython, version: str | None) -> Table | None:
    """It is read by its own means, which may have credentials that nothing else has."""
    if (kind := table_kind(value := given.value)) is None:
        return None
    given.version_with(version)
    root = posixpath.dirname(posixpath.dirname(given)) if kind == "Iceberg" else str(given)
    places = Places(_filesystem(is_local := "://" not in root), None)
    location = os.path.realpath(root) if is_local else shown(root)
    with by_library(kind, location):
        if kind == "Lance":
            return as_lance(value, places.filesystem, root, location, {})
        if kind == "Iceberg":
            return Iceberg(value.metadata, version, places, location, None if is_local else value.io)
        id_at = partial(id_in_log, value.table_uri, storage_options=value._storage_options)
        if id_at(value.version()) not in (None, value.metadata().id):  # the object reads its log only now
            raise BadRequest(f"{location} now holds another table than the one that was given")
        if is_local:
            return Delta(value, places, root, location, id_at)
        import pyarrow.fs

        handler = library("Delta", "fs").DeltaStorageHandler(value.table_uri, value._storage_options)
        return Delta(value, places, root, location, id_at, pyarrow.fs.PyFileSystem(handler))


def _filesystem(is_local: bool) -> Any:
    """No piece is opened through the one in memory."""
    import fsspec  # slow to import

    return fsspec.filesystem("file" if is_local else "memory")
