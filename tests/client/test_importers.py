"""An import that succeeds has written every row, and replaced none under an ID that it made up."""

import os
import socket
import sys
import zipfile
from datetime import date
from functools import partial

import fsspec
import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.client import importer
from medoid.readers import source
from medoid.readers.recipe import name_of_rows
from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows, infer_schema
from tests.client.helpers import cli, cli_json, refusal, write_parquet
from tests.support.importing import claim_widely

pytestmark = pytest.mark.simulated

VECTORS = np.random.default_rng(0).normal(size=(40_000, 16)).astype("f4")
FIRST, SECOND = VECTORS[:1000], VECTORS[1000:2000]


@pytest.fixture(autouse=True)
def small_parts(monkeypatch, tmp_path):
    monkeypatch.setattr(source, "BATCH_BYTES", 1 << 15)
    monkeypatch.chdir(tmp_path)


def share(vectors, first_id=0):
    """What one machine has under the path that all use: the size and the time are always the same."""
    np.savez("share.npz", emb=vectors, id=np.arange(len(vectors)) + first_id)
    os.utime("share.npz", (1e9, 1e9))
    return "share.npz"


def all_but_finish(client, name, path, host="loader-1", **options):
    def lose_power(*_):
        raise ConnectionError

    with pytest.MonkeyPatch.context() as patch, pytest.raises(ConnectionError):
        patch.setattr("socket.gethostname", lambda: host)
        patch.setattr(medoid.Collection, "finish_import", lose_power)
        client.import_files(name, path, **options)


def holds(client, name, vectors, ids=None):
    snapshot = client.collection(name).snapshot()
    return snapshot.digest == medoid.select(vectors, 1, ids=ids).snapshot_digest


def made(stem, count=1000):
    return [f"p/{stem}/{row}" for row in range(count)]


def test_shares_with_equal_names_sizes_and_times_both_arrive(client, name):
    all_but_finish(client, name, share(FIRST))
    second = client.import_files(name, share(SECOND, 1000))
    assert (second.resumed, len(second.others_unfinished)) == (0, 1)
    assert client.import_files(name, share(FIRST)).resumed == 1000  # also on another machine
    assert holds(client, name, VECTORS[:2000])


def test_a_difference_that_the_fingerprint_misses_is_found_in_its_part(client, name, monkeypatch):
    monkeypatch.setattr(source, "BATCH_BYTES", 1 << 20)
    monkeypatch.setattr(source.Source, "fingerprint", "the same")
    all_but_finish(client, name, share(VECTORS))
    other = VECTORS.copy()
    other[23_456, 7] += 1
    with pytest.raises(medoid.Conflict, match="other rows"):
        client.import_files(name, share(other))
    assert client.import_files(name, share(VECTORS)).resumed == len(VECTORS)


def test_a_part_that_another_importer_has_just_written_is_not_taken_for_ones_own(client, name, monkeypatch):
    monkeypatch.setattr(source.Source, "fingerprint", "the same")
    begin = medoid.Collection.begin_import

    def overtaken(collection, *request):
        info = begin(collection, *request)
        monkeypatch.setattr(medoid.Collection, "begin_import", begin)
        all_but_finish(client, name, share(SECOND, 1000))
        share(FIRST)
        return info

    monkeypatch.setattr(medoid.Collection, "begin_import", overtaken)
    with pytest.raises(medoid.Conflict, match="other rows"):
        client.import_files(name, share(FIRST))


def test_a_second_run_cuts_the_parts_as_the_first_did(client, name, monkeypatch):
    """Another importer made a float32 collection just after this one had found none."""
    half = FIRST.astype("f2")
    client.create_collection(name, 16)
    with monkeypatch.context() as patch:
        patch.setattr(medoid.Client, "_find", lambda *_: None)
        all_but_finish(client, name, share(half))
    assert client.import_files(name, share(half)).resumed == len(half)
    assert holds(client, name, half.astype("f4"))


def test_an_exit_from_the_progress_function_leaves_the_import_unfinished(client, name):
    all_but_finish(client, name, share(FIRST))
    with pytest.raises(SystemExit):
        client.import_files(name, share(FIRST), progress=lambda _: sys.exit())
    assert len(client.collection(name).imports()) == 1


def test_files_of_one_path_in_two_places_are_both_read(client, name, tmp_path):
    for number, vectors in enumerate([FIRST, SECOND]):
        with zipfile.ZipFile(f"{number}.zip", "w") as archive:
            archive.write(
                write_parquet(tmp_path / "a.parquet", vectors, np.arange(1000) + 1000 * number), "a.pq"
            )
    client.import_files(name, [f"zip://a.pq::{tmp_path}/{number}.zip" for number in range(2)])
    assert holds(client, name, VECTORS[:2000])


def test_one_prefix_is_refused_for_another_file_of_the_same_name(client, name):
    command = "import", name, "a.npy", "--id-from-path", "p"
    np.save("a.npy", FIRST)
    cli(*command)
    np.save("a.npy", FIRST)
    assert cli_json(*command)["replaced"] == 1000
    np.save("a.npy", SECOND)
    assert "p/a/*" in refusal(*command)
    assert holds(client, name, FIRST, made("a"))
    assert not client.collection(name).imports()

    np.save("b.npy", FIRST)
    cli("import", name, "b.npy", "--id-from-path", "p")
    cli(*command, "--replace")
    cli(*command)
    assert holds(client, name, np.r_[SECOND, FIRST], made("a") + made("b"))


def test_one_prefix_is_refused_while_another_machine_imports(client, name):
    np.save("a.npy", FIRST)
    all_but_finish(client, name, "a.npy", id_from_path="p")
    np.save("a.npy", SECOND)
    assert "another prefix" in refusal("import", name, "a.npy", "--id-from-path", "p")


def test_one_prefix_is_refused_for_another_array_of_the_file(name):
    np.savez("a.npz", img=FIRST, txt=SECOND)
    cli("import", name, "a.npz", "--id-from-path", "p", "--vector-column", "img")
    assert "--replace" in refusal("import", name, "a.npz", "--id-from-path", "p", "--vector-column", "txt")


def test_very_many_files_take_their_whole_prefix(name, monkeypatch):
    claim_widely(monkeypatch, 2)
    for stem, vectors in zip("abc", np.split(FIRST[:30], 3), strict=True):
        np.save(f"{stem}.npy", vectors)
    for _ in range(2):
        cli("import", name, "*.npy", "--id-from-path", "p")
    cli("import", name, "a.npy", "--id-from-path", "q")
    np.save("a.npy", SECOND)
    for path, prefix in ("a.npy", "p"), ("*.npy", "p"), ("*.npy", "q"):
        assert "another prefix" in refusal("import", name, path, "--id-from-path", prefix)


@pytest.mark.parametrize("row", [0, 999])
def test_a_mended_file_keeps_its_prefix(client, name, row):
    np.save("a.npy", FIRST * (np.arange(1000) != row)[:, None])
    assert "zeros" in refusal("import", name, "a.npy", "--id-from-path", "p")
    np.save("a.npy", FIRST)
    assert not cli_json("import", name, "a.npy", "--id-from-path", "p")["others_unfinished"]
    assert holds(client, name, FIRST, made("a"))


def test_a_parts_name_follows_its_values_and_not_their_layout():
    columns = {"text": ["a", None, "", "bc"], "n": [1, None, 0, 2], "day": [date(2024, 1, 1), None] * 2}
    batch = from_arrays(list("abcd"), FIRST[:4], columns | {"flag": [True, None, False, True]})
    rows = check_rows(batch, infer_schema(batch))
    name = name_of_rows(rows)
    assert name_of_rows(pa.concat_tables([rows[:1], rows[:0], rows.take([0, 1, 2, 3])[1:]])) == name
    for place, column in enumerate(rows.columns):
        assert name_of_rows(rows.set_column(place, rows.field(place), column.take([1, 0, 2, 3]))) != name


@pytest.mark.parametrize("differs", ["machine", "container"])
def test_a_namesake_of_this_machine_is_another_importer(client, name, tmp_path, monkeypatch, differs):
    """Clones have the same disks. Containers have the same kernel, and each its own folder at that path."""
    boot, folder = tmp_path / "boot", tmp_path / "share"
    monkeypatch.setattr(importer, "_BOOT_ID", boot, raising=False)
    boot.write_text("one")
    folder.mkdir()
    np.save(folder / "a.npy", FIRST)
    all_but_finish(client, name, folder, socket.gethostname(), id_from_path="p")
    if differs == "machine":
        boot.write_text("another")
    else:
        folder.rename("elsewhere")
        folder.mkdir()
    np.save(folder / "a.npy", SECOND)
    assert "another prefix" in refusal("import", name, folder, "--id-from-path", "p")
    done = cli_json("import", name, folder, "--id-from-path", "p", "--replace")
    assert len(done["others_unfinished"]) == 1
    client.collection(name).finish_import(done["others_unfinished"][0])
    assert holds(client, name, SECOND, made("a"))


@pytest.mark.parametrize("is_finished", [True, False])
def test_one_prefix_is_refused_for_a_file_that_differs_in_one_value(client, name, is_finished):
    def save(vectors):
        np.save("a.npy", vectors)
        os.utime("a.npy", (1e9, 1e9))

    other = VECTORS.copy()
    other[600, 7] += 1
    save(VECTORS)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(source, "BATCH_BYTES", 1 << 20)
        first = client.import_files if is_finished else partial(all_but_finish, client)
        first(name, "a.npy", id_from_path="p")
        save(other)
        assert "another prefix" in refusal("import", name, "a.npy", "--id-from-path", "p")
    for each in client.collection(name).imports():
        client.collection(name).finish_import(each.import_id)
    assert holds(client, name, VECTORS, made("a", len(VECTORS)))


def test_one_prefix_is_refused_for_another_file_at_a_url_that_has_no_version(name):
    disk, command = (
        fsspec.filesystem("memory"),
        ("import", name, f"memory://{name}/a.npy", "--id-from-path", "p"),
    )
    with disk.open(f"/{name}/a.npy", "wb") as file:
        np.save(file, FIRST)
    cli(*command)
    cli(*command)
    with disk.open(f"/{name}/a.npy", "wb") as file:
        np.save(file, SECOND)
    assert "another prefix" in refusal(*command)


def test_an_importer_that_is_refused_leaves_the_import_that_it_shares(client, name, monkeypatch):
    begin = medoid.Collection.begin_import

    def refuse(*_):
        raise medoid.BadRequest("this machine cannot read it")

    def overtaken(collection, *request):
        info = begin(collection, *request)
        monkeypatch.setattr(medoid.Collection, "begin_import", begin)
        all_but_finish(client, name, "share.npz")
        monkeypatch.setattr(source.Recipe, "_check", refuse)
        return info

    monkeypatch.setattr(medoid.Collection, "begin_import", overtaken)
    with pytest.raises(medoid.BadRequest, match="is unfinished"):
        client.import_files(name, share(FIRST))
    assert [each.rows for each in client.collection(name).imports()] == [1000]


def test_an_importer_ends_well_if_another_has_finished_the_import_that_they_share(client, name, monkeypatch):
    begin = medoid.Collection.begin_import

    def overtaken(collection, *request):
        info = begin(collection, *request)
        monkeypatch.setattr(medoid.Collection, "begin_import", begin)
        client.import_files(name, "share.npz")
        collection.delete([0])
        return info

    monkeypatch.setattr(medoid.Collection, "begin_import", overtaken)
    done = client.import_files(name, share(FIRST))
    assert (done.rows, done.replaced, client.collection(name).snapshot().rows) == (1000, 0, 999)


def test_an_earlier_run_on_files_that_have_changed_leaves_no_row_and_holds_nothing_off(client, name):
    all_but_finish(client, name, share(FIRST, 500), socket.gethostname())
    assert not client.import_files(name, share(SECOND)).others_unfinished
    assert client.collection(name).snapshot("v1").rows == 1000
    assert holds(client, name, SECOND)
