"""For tests that compare what imports leave."""

import contextlib
from unittest import mock

import pytest

import medoid
from medoid.api.importing import widened
from medoid.readers.source import Source
from tests.support.stores import write_points

READERS = "client", "nodes"
by_either = pytest.mark.parametrize("read_by", READERS)


def column(collection, name="v"):
    """Each row's value, by its ID."""
    return values_in(collection, collection.snapshot().name, name)


def values_in(collection, snapshot, name="v"):
    return {
        row["$id"]: row.get(name) for table in collection.read_rows(snapshot) for row in table.to_pylist()
    }


def before(monkeypatch, method, action):
    """Run `action` once, just before the next call of that method of a collection."""
    real = getattr(medoid.Collection, method)

    def held_up(*arguments):
        monkeypatch.setattr(medoid.Collection, method, real)
        action()
        return real(*arguments)

    monkeypatch.setattr(medoid.Collection, method, held_up)


@contextlib.contextmanager
def left_unfinished():
    """A client's import in this block stages all its rows and deletes, and is then interrupted."""
    stopping = mock.patch.object(medoid.Collection, "finish_import", side_effect=KeyboardInterrupt)
    with stopping, pytest.raises(KeyboardInterrupt):
        yield


def claim_widely(monkeypatch, past):
    """Clients state over so many files by one digest, as those of release 0.7.0 do past 10,000."""
    by_name = Source.made_ids

    def made_ids(*arguments):
        made = by_name(*arguments)
        return widened(made) if made and len(made.files) > past else made

    monkeypatch.setattr(Source, "made_ids", made_ids)


def abandon_all(collection):
    for each in collection.imports():
        collection.abandon_import(each.import_id)


def sending_no_part():
    return mock.patch.object(medoid.Collection, "send_rows")


def sending_one_part():
    def send_first(collection, rows, query, patience, send=medoid.Collection.send_rows):
        return query["part"] or send(collection, rows, query, patience)

    return mock.patch.object(medoid.Collection, "send_rows", send_first)


def stop_the_import_of_all(client, name, shared, files):
    """Each file's rows have its place as `v`. The first file of the folder `all` is staged."""
    for v, (file, ids) in enumerate(files.items()):
        write_points(shared / f"{file}.parquet", ids, seed=v, v=[v] * len(ids))
    with left_unfinished(), sending_one_part():
        client.import_files(name, shared / "all", as_given=True, read_by="client")
    return client.collection(name)
