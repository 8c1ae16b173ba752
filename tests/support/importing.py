"""For tests that compare what imports leave."""

import contextlib
from unittest import mock

import pytest

import medoid
from medoid.api.collections import BeginImport
from medoid.client import file_import
from tests.support.stores import write_points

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


def as_client_of_0_5():
    """Its imports begin with no plan."""
    return mock.patch.object(file_import, "BeginImport", lambda plan, seen, **others: BeginImport(**others))


def sending_no_part():
    return mock.patch.object(medoid.Collection, "send_rows")


def sending_one_part():
    def send_first(collection, rows, query, patience, send=medoid.Collection.send_rows):
        return query["part"] or send(collection, rows, query, patience)

    return mock.patch.object(medoid.Collection, "send_rows", send_first)


def stop_the_import_of_all(client, name, shared, files):
    """Each file's rows have its place as `v`. The first file of the folder `all` is written."""
    for v, (file, ids) in enumerate(files.items()):
        write_points(shared / f"{file}.parquet", ids, seed=v, v=[v] * len(ids))
    with left_unfinished(), sending_one_part():
        client.import_files(name, shared / "all", as_given=True, read_by="client")
    return client.collection(name)
