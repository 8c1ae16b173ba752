"""For tests that compare what imports leave."""

import contextlib
from unittest import mock

import pytest

import medoid

READERS = "client", "nodes"
by_either = pytest.mark.parametrize("read_by", READERS)


def column(collection, name="v"):
    """Each row's value, by its ID, also while an import is unfinished."""
    tables = collection.read_rows(collection.snapshot(partial=True).name)
    return {row["$id"]: row.get(name) for table in tables for row in table.to_pylist()}


@contextlib.contextmanager
def left_unfinished():
    """A client's import in this block writes and deletes everything, and is then interrupted."""
    stopping = mock.patch.object(medoid.Collection, "finish_import", side_effect=KeyboardInterrupt)
    with stopping, pytest.raises(KeyboardInterrupt):
        yield


def abandon_all(collection):
    for each in collection.imports():
        collection.abandon_import(each.import_id)
