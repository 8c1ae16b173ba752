"""Backup, restore and purge go by what each table and each kind of file declares."""

import importlib
import re
from collections import Counter
from typing import ClassVar
from unittest import mock

import msgspec
import pytest

from medoid.catalog import backups, etcd, file_kinds, records, tables
from medoid.catalog.clock import Clock, Time
from medoid.catalog.tables import InBackup, Table
from medoid.errors import BadRequest
from tests.data.helpers import coordinator


class Note(msgspec.Struct):
    at: int
    least_format: ClassVar[int] = 5

    def leapt(self, seconds):
        return Note(self.at + seconds)


@pytest.fixture
def notes():
    """Two new tables: one of each collection, and one of the cluster."""
    new = Table("notes/", Note, InBackup.SAVED, by_uid=True), Table("settings/", str, InBackup.SAVED)
    yield new
    tables.TABLES[:] = [table for table in tables.TABLES if table not in new]


async def read_backup(store):
    backup = backups.Backup(id="1", created=0, time=Time("abcdef"), collections=[], tokens={})
    await backups.read_into(store, backup)
    return backups.encode(backup)


async def test_a_new_saved_table_needs_no_other_edit(cluster, notes):
    of_one, of_all = notes
    uid = cluster.client().create_collection("noted", dim=2).info.uid
    async with coordinator(cluster) as data:
        store = data.context.etcd
        assert msgspec.json.decode(await read_backup(store))["format"] == 1
        await store.txn((), [of_one.put(f"{uid}/a", Note(7)), of_all.put("colour", "red")])
        backup = backups.decode(file := await read_backup(store))

        await data.collections.drop(backup.collections[0].collection)
        await store.txn((), [of_all.delete("colour")])
        assert not await of_one.scan(store)

        await backups.write_collection(store, *backup.collections, guard := etcd.at_revision("no", 0), 100)
        await backups.write_shared(store, backup, guard, 100)
        assert [(each.key, each.record) for each in await of_one.scan(store)] == [(f"{uid}/a", Note(107))]
        assert (await of_all.get(store, "colour")).record == "red"

        # No release passes over what it does not know.
        with mock.patch.object(records, "FORMAT", 4), pytest.raises(BadRequest, match="format 5"):
            backups.decode(file)
        tables.TABLES.remove(of_all)
        with pytest.raises(BadRequest, match="settings/"):
            await backups.begin_restore(store, backup, "fedcba", "")


async def test_every_key_of_a_used_cluster_is_in_a_declared_table(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    points = cluster.client().create_collection("used", dim=2)
    points.insert([1, 2], [[0, 1], [1, 0]])
    job = points.submit(1)
    job.wait()
    job.keep()
    cluster.run("token", "create", "--team", "a", "--role", "read")
    cluster.run("catalog", "backup", tmp_path / "backup.json")
    async with cluster.etcd() as store:
        keys = [entry.key for entry in await store.scan("")]
    for server in "coordinator.server", "keeper.seats":  # a table is declared when its module is imported
        importlib.import_module(f"medoid.{server}")
    declared = "witness/", *(table.prefix for table in tables.TABLES)  # the first is the etcd client's own
    assert len(keys) > 20
    assert [key for key in keys if not key.startswith(declared)] == []


def test_a_file_needs_a_declared_kind():
    clock = Clock(None, None, None)
    for kind in "batch", "segment-0a1b2c3d", "mend0123456789abcdef":
        assert re.fullmatch(f"-{kind}-[0-9a-f]+", clock.new_name(kind))
    for kind in "tablet", "layouts":
        with pytest.raises(ValueError, match="no kind of file"):
            clock.new_name(kind)


@pytest.mark.parametrize(
    ("kind", "may"),
    [
        *((kind, True) for kind in ("batch", "blob", "segment", "segment-0a1b2c3d", "unknown", "layoutrows")),
        *((kind, False) for kind in ("layout", "manifest", "roll", "mend0123456789abcdef")),
    ],
)
def test_a_purge_suspects_every_file_that_is_not_declared_to_be_without_rows(kind, may):
    assert file_kinds.may_hold_rows(f"abcdef-{kind}-0123456789abcdef0123") == may


def test_tables_share_a_prefix_only_as_two_views_of_the_same_records():
    importlib.import_module("medoid.coordinator.server")
    counts = Counter(table.prefix for table in tables.TABLES)
    assert {prefix for prefix, count in counts.items() if count > 1} == {"jobs/", "receipts/"}
