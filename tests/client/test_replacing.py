"""IDs that were made from a file's name hold the rows of one file, and of no other."""

import os
import zipfile
from contextlib import nullcontext
from functools import partial
from unittest import mock

import msgspec
import numpy as np
import pytest

import medoid
from medoid.api.collections import BeginImport, MadeIds
from medoid.api.importing import describe_input
from medoid.client.importer import Import
from medoid.errors import Conflict, NotFound
from medoid.readers import source
from medoid.readers.files import shown
from tests.data.helpers import coordinator
from tests.support.importing import abandon_all, before, claim_widely, left_unfinished

pytestmark = pytest.mark.simulated

X = np.random.default_rng(0).normal(size=(2000, 8)).astype("f4")


@pytest.fixture(autouse=True)
def small_parts(monkeypatch, tmp_path):
    monkeypatch.setattr(source, "BATCH_BYTES", 1 << 15)
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def load(client, name):
    def load(folder, files, into=name, **options):
        os.makedirs(folder, exist_ok=True)
        for stem, vectors in files.items():
            if not os.path.exists(f"{folder}/{stem}.npy"):
                np.save(f"{folder}/{stem}.npy", vectors)
        return client.import_files(into, folder, id_from_path="p", **options)

    return load


@pytest.fixture
def holds(client, name):
    def holds(files, collection=name):
        rows = {f"p/{stem}/{n}": row for stem in files for n, row in enumerate(files[stem]) if row.any()}
        wanted = medoid.select(np.array(list(rows.values())), 1, ids=list(rows)).snapshot_digest
        return client.collection(collection).snapshot().digest == wanted

    return holds


def stop():
    raise medoid.Unavailable("stopped")


@pytest.mark.parametrize("claims", ["with counts", "as of 0.3.0", "of the whole prefix"])
def test_a_file_replaces_all_the_rows_of_its_namesake(load, holds, monkeypatch, caplog, claims):
    old = {"a0": X, "a1": X[::-1], "a2": X[5:50], "a3": X[9:90]}
    new = {"a0": -X[:500] * (np.arange(500) != 7)[:, None].astype("f4"), "a2": X[:0], "a3": -X[100:300]}
    made_ids = source.Source.made_ids
    with monkeypatch.context() as patch:
        if claims == "as of 0.3.0":
            patch.setattr(
                source.Source, "made_ids", lambda *a: msgspec.structs.replace(made_ids(*a), rows={})
            )
        elif claims == "of the whole prefix":
            claim_widely(patch, 2)
        load("old", old)
    load("new", new, replace=True, on_bad_row="skip")
    assert holds(old | new)
    told = [line for line in caplog.messages if "deleting" in line]
    assert len(told) == 2
    assert "a2" in told[1]
    assert "45" in told[1]


def test_the_same_file_replaces_rows_that_0_3_0_left_or_numbered_wrongly(
    client, name, load, holds, monkeypatch
):
    rows, made_ids = X[:9] * (np.arange(9) != 2)[:, None].astype("f4"), source.Source.made_ids
    with monkeypatch.context() as patch:
        patch.setattr(source.Source, "made_ids", lambda *a: msgspec.structs.replace(made_ids(*a), rows={}))
        load("in", {"a": rows}, on_bad_row="skip")
    client.collection(name).insert(["p/a/2", "p/a/9"], -X[:2])
    load("in", {}, on_bad_row="skip", replace=True)
    assert holds({"a": rows})


def test_an_import_of_the_whole_prefix_takes_back_a_file_that_had_displaced_one(load, holds, monkeypatch):
    claim_widely(monkeypatch, 1)
    load("all", every := {"a0": X[:90], "a1": X[90:99]})
    load("one", {"a0": -X[:9]}, replace=True)
    load("all", {}, replace=True)
    with pytest.raises(Conflict, match="--replace"):
        load("one", {})
    load("all", {})
    assert holds(every)


@pytest.mark.parametrize(
    "url",
    ["http://host/a.npy?set={}", "ftp://{}:word@host/a.npy", f"http://host/{'d' * 300}/a.npy?set={{}}"],
    ids=["query", "user", "long"],
)
def test_a_url_that_differs_only_in_what_is_hidden_is_no_mended_file(client, name, url):
    collection = client.create_collection(name, 8, id_type="string")

    def begin(content):
        made = MadeIds(prefix="p", files={"a": content}, rows={"a": 9})
        described = describe_input([shown(url.format(content))], {})
        collection.begin_import(BeginImport(fingerprint=content, source=described, made_ids=made))

    begin("cats")
    with pytest.raises(Conflict, match="--replace"):
        begin("dogs")


@pytest.mark.parametrize("url", ["https://host/a.npy?set={}", "https://{}:word@host/a.npy"])
def test_an_import_from_a_url_that_differs_only_in_what_is_hidden_is_not_closed(client, name, url):
    collection = client.create_collection(name, 8)

    def begin(word):
        request = BeginImport(fingerprint=word, source=describe_input([shown(url.format(word))], {}))
        return Import(client._transport, collection, request, None)

    begin("cats")
    (unfinished,) = collection.imports()
    assert begin("dogs").run([], 0, None).others_unfinished == [unfinished.import_id]
    assert collection.imports() == [unfinished]


def test_an_archive_of_the_same_name_in_another_folder_is_no_mended_file(client, name, tmp_path, monkeypatch):
    def load(folder, rows):
        (tmp_path / folder).mkdir()
        monkeypatch.chdir(tmp_path / folder)
        with zipfile.ZipFile("all.zip", "w") as archive, archive.open("a.npy", "w") as member:
            np.save(member, rows)
        client.import_files(name, "zip://a.npy::all.zip", id_from_path="p")

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(medoid.Collection, "finish_import", mock.Mock(side_effect=KeyboardInterrupt))
        load("cats", X)
    with pytest.raises(Conflict, match="--replace"):
        load("dogs", -X[:5])


def test_a_replacement_that_was_stopped_deletes_when_it_resumes(load, holds, monkeypatch):
    load("old", {"a": X})
    before(monkeypatch, "delete_during", stop)
    with pytest.raises(medoid.Unavailable):
        load("new", {"a": -X[:500]}, replace=True)
    assert holds({"a": X})
    with pytest.raises(Conflict, match="--replace"):
        load("new", {})
    assert load("new", {}, replace=True).resumed == 500
    assert holds({"a": -X[:500]})


def test_a_mended_file_that_is_shorter_leaves_no_row_of_the_bad_one(load, holds):
    with pytest.raises(medoid.BadRequest, match="zeros"):
        load("in", {"a": np.r_[X, 0 * X[:1]]})
    np.save("in/a.npy", -X[:500])
    load("in", {})
    assert holds({"a": -X[:500]})


@pytest.mark.parametrize(
    ("first", "step"), [(None, "send_rows"), (X[:500], "send_rows"), (X[::-1], "delete_during")]
)
def test_an_importer_gives_way_once_another_has_taken_its_ids(load, holds, monkeypatch, first, step):
    if first is not None:
        load("first", {"a": first})
    monkeypatch.setattr(source, "BATCH_BYTES", 1 << 20)
    before(monkeypatch, step, lambda: load("fast", {"a": -X}, replace=True))
    assert load("slow", {"a": X[:500]}, replace=True).gave_way == 500
    assert holds({"a": -X})
    load("slow", {}, replace=True)
    assert holds({"a": X[:500]})


@pytest.mark.parametrize("step", ["begin_import", "send_rows", "finish_import"])
@pytest.mark.parametrize("case", ["new", "imported before", "of the whole prefix"])
def test_a_slow_importer_adds_no_row_past_the_end_of_a_later_file(load, holds, monkeypatch, step, case):
    later = {"a0": -X[:9], "a1": -X[9:20]}
    if case == "imported before":
        load("fast", later)
    elif case == "of the whole prefix":
        claim_widely(monkeypatch, 1)
    before(monkeypatch, step, lambda: load("fast", later, replace=True))
    is_refused = step == "begin_import" or case == "of the whole prefix"  # no search finds its staged rows
    with pytest.raises(Conflict, match="a later import") if is_refused else nullcontext():
        load("slow", {"a0": X[:500], "a1": X[500:505]}, replace=True)
    assert holds(later)


def test_an_abandoned_replacement_leaves_the_ids_with_their_file(client, name, load, holds):
    load("old", {"a": X})
    with left_unfinished():
        load("new", {"a": -X[:500]}, replace=True)
    abandon_all(client.collection(name))
    with pytest.raises(Conflict, match="--replace"):
        load("new", {})
    assert holds({"a": X})
    assert load("old", {}).replaced == len(X)
    load("short", {"a": -X[:9]}, replace=True)
    assert holds({"a": -X[:9]})


def test_importers_that_replace_different_files_both_finish(load, holds, monkeypatch):
    load("old", {"a0": X, "a1": X[1:], "a2": X[2:]})
    before(monkeypatch, "delete_during", lambda: load("fast", {"a0": -X[:9]}, replace=True))
    load("slow", {"a1": -X[9:99], "a2": X[2:]}, replace=True)
    assert holds({"a0": -X[:9], "a1": -X[9:99], "a2": X[2:]})


def test_a_copy_knows_from_which_files_its_ids_were_made(client, name, load, holds):
    load("old", {"a": X})
    client.copy_collection(name, f"{name}.2")
    client.copy_collection(f"{name}.2", copy := f"{name}.3")
    with pytest.raises(Conflict, match="--replace"):
        load("new", {"a": -X[:500]}, copy)
    assert load("old", {}, copy).replaced == len(X)
    load("new", {}, copy, replace=True)
    assert holds({"a": -X[:500]}, copy)
    assert holds({"a": X})


def test_a_copy_of_an_older_snapshot_is_not_taken_to_hold_a_later_file(client, name, load):
    load("old", {"a": X})
    client.collection(name).snapshot("v1")
    load("new", {"a": -X}, replace=True)
    client.copy_collection(name, f"{name}.2", snapshot="v1")
    with pytest.raises(Conflict, match="--replace"):
        load("new", {}, f"{name}.2")


def test_an_imported_export_keeps_other_files_off_its_ids(client, name, load, holds, monkeypatch):
    load("old", {"a": X})
    client.export(name, "export")
    client.import_files(copy := f"{name}.2", "export")
    load("more", {"b": X[:9]}, copy)
    with pytest.raises(Conflict, match="--replace"):
        load("new", {"a": -X[:500]}, copy)
    before(monkeypatch, "delete_during", stop)
    with pytest.raises(medoid.Unavailable):
        load("new", {}, copy, replace=True)
    with pytest.raises(Conflict, match="--replace"):
        load("new", {}, copy)
    assert load("new", {}, copy, replace=True).resumed == 500
    assert holds({"a": -X[:500], "b": X[:9]}, copy)


@pytest.mark.parametrize("case", ["sealed", "just written", "of the whole prefix"])
def test_a_few_rows_that_came_with_their_ids_are_not_replaced_unasked(
    client, name, load, holds, monkeypatch, case
):
    collection = client.create_collection(name, 8, id_type="string")
    collection.insert(["p/a0/7", "p/a0/2001"], X[:2])
    if case == "sealed":
        collection.snapshot()
    elif case == "of the whole prefix":
        claim_widely(monkeypatch, 1)
    with pytest.raises(Conflict, match="--replace"):
        load("new", {"a0": X, "a1": -X[:9]})
    load("new", {}, replace=True)
    assert holds({"a0": X, "a1": -X[:9]})


async def test_only_live_ids_of_a_file_count_as_made_from_it(cluster, client, name):
    collection = client.create_collection(name, 8, id_type="string", partitions=4)
    ids = ["pé./a/7", "pé./gone/1", "pé./b/07", "pé./b/x", "pé./c/b/1", "pé./bb/1", "péx/b/1", "pé./b/1\n"]
    collection.insert(ids, X[: len(ids)])
    collection.snapshot("v1")
    collection.delete(["pé./gone/1"])
    async with coordinator(cluster) as data:
        record = (await data.collections.get(name)).record
        look = partial(data.search.made_from, record, (await data.sealer.seal(record)).record)
        assert await look("pé.", ["a", "b", "c", "gone"]) == {"a"}
        assert await look("pé.", [""]) == {""}
        assert await look("p", [""]) == set()


def test_an_import_is_not_said_to_be_abandoned_under_an_id_that_is_only_like_its_own(client, name):
    collection = client.create_collection(name, 8)
    own = collection.begin_import(BeginImport(fingerprint="f")).import_id
    with pytest.raises(NotFound):
        collection.abandon_import(f"{own[:6]}-1")
    for _ in range(2):
        collection.abandon_import(own)
    assert not collection.imports()
