"""Files that release 0.5.0 has imported are still known, and keep their IDs."""

import os
import tarfile
import zipfile
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

import medoid
from medoid.readers import planning
from medoid.readers.earlier_names import mark_in_0_5
from medoid.readers.files import find_files
from medoid.readers.known import digest
from medoid.readers.options import ReadOptions
from tests.support.importing import by_either, claim_widely, column
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


def as_0_5():
    """For a client's import."""

    def with_escapes(shards, *_):
        for shard in shards:
            shard.stem = shard.vectors.file.spelled_stem

    return mock.patch.multiple(
        planning,
        marks_of=lambda files, options, _: dict([mark_in_0_5(files, options)]),
        keep_spelling=with_escapes,
    )


def append(archive, name, time):
    os.utime(name, (time, time))
    if archive.endswith("zip"):
        with zipfile.ZipFile(archive, "a") as opened:
            opened.writestr(name, Path(name).read_bytes())
    else:
        with tarfile.open(archive, "a") as opened:
            opened.add(name)


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize(
    ("url", "mark"),
    [
        ("zip://d/a.npy::all.zip", ("ed937d4d15a63af7", "b9afbb351b926f3b")),
        ("zip://d/*.npy::all.zip", ("a0eef8a195b2afe9", "b9afbb351b926f3b")),
        ("zip://d::all.zip", ("c9e1c4c2c5b5a249", "b9afbb351b926f3b")),
        ("tar://d/a.npy::all.tar", ("4ada79ef2fa1409d", "8947093a87120157")),
        ("tar://d/*.npy::all.tar", ("920d1f6c75351f89", "8947093a87120157")),
        ("tar://d::all.tar", ("23e60805dcc93b63", "8947093a87120157")),
    ],
)
def test_the_marks_are_those_that_the_release_itself_gave(url, mark):
    os.mkdir("d")
    Path("d/a.npy").write_bytes(b"rows")
    append(f"all.{url[:3]}", "d/a.npy", 1234567891)
    assert mark_in_0_5(find_files(url)[0].files, ReadOptions()) == mark


@pytest.mark.parametrize(("members", "is_named"), [("d/a.npy", True), ("d/*.npy", False), ("[d]", False)])
def test_its_mark_has_the_archives_full_path_unless_a_pattern_matched(members, is_named):
    os.mkdir("d")
    Path("d/a.npy").write_bytes(b"rows")
    append(archive := os.path.realpath("all.zip"), "d/a.npy", 1234567891)
    key, _ = mark_in_0_5(find_files(f"zip://{members}::{archive}")[0].files, ReadOptions())
    assert key == digest(("zip://d/a.npy", archive * is_named))


@pytest.mark.parametrize(("kind", "time"), [("zip", 0), ("tar", 0), ("tar", 1234567891)])
@pytest.mark.parametrize("members", ["d/*.parquet", "d"])
def test_an_archive_stays_known_as_it_grows(client, name, kind, time, members):
    def add(day):
        write_points(
            file := f"d/{day}.parquet", [f"it's {day}{row}" for row in range(3)], 8, day, v=[day] * 3
        )
        append(f"all.{kind}", file, time)

    load = partial(client.import_files, name, f"{kind}://{members}::all.{kind}", skip_known=True)
    add(1)
    with as_0_5():
        load()
    (collection := client.collection(name)).delete(["it's 10"])
    collection.insert(["it's 11"], np.ones((1, 8), "f4"), v=[7])
    assert load(as_given=(kind, time) == ("tar", 0)).rows == 0
    add(2)
    assert load(as_given=(kind, time) == ("tar", 0)).rows == 3
    collection.delete(["it's 12", "it's 20", "it's 21"])
    assert (load().rows, column(collection)) == (0, {"it's 11": 7, "it's 22": 2})


def test_a_round_time_among_real_ones_is_real(client, name):
    for row in range(2):
        write_points(file := f"d/{row}.parquet", [row], 8, row, v=[1])
        append("all.tar", file, 1_700_000_000 + row)
    load = partial(client.import_files, name, "tar://d/*.parquet::all.tar", skip_known=True)
    with as_0_5():
        load()
    (collection := client.collection(name)).delete([0])
    assert (load().rows, column(collection)) == (0, {1: 1})


def test_a_member_with_a_made_up_time_stays_known_once_its_rows_are_deleted(client, name):
    write_points("a.parquet", range(2), v=[1, 1])
    append("all.tar", "a.parquet", 0)
    load = partial(client.import_files, name, "tar://*.parquet::all.tar", skip_known=True)
    with as_0_5():
        load()
    (collection := client.collection(name)).delete([0, 1])
    with pytest.raises(medoid.BadRequest, match="add --as-given"):
        load()
    assert (load(as_given=True).rows, column(collection)) == (0, {})


@pytest.mark.parametrize(("start", "time"), [(0, 0), (3, 0), (3, 1_700_000_000)])
def test_another_tar_with_the_same_made_up_times_is_not_passed_over(client, name, start, time):
    def load(day, first):
        write_points("a.parquet", range(first, first + 3), 8, day, v=[day] * 3)
        append(f"{day}.tar", "a.parquet", time)
        client.import_files(name, f"tar://*.parquet::{day}.tar", skip_known=True)

    with as_0_5():
        load(1, 0)
    with pytest.raises(medoid.BadRequest, match="once without --skip-known"):
        load(2, start)
    for skip_known in False, True:
        client.import_files(name, "tar://*.parquet::2.tar", skip_known=skip_known)
    assert column(client.collection(name)) == {row: 1 + (row >= start) for row in range(start + 3)}


@by_either
@pytest.mark.parametrize("is_among_many", [False, True])
def test_a_web_file_keeps_the_escapes_in_its_ids(client, name, web, read_by, is_among_many):
    def load(rows, **options):
        write_points("shared/run 1.parquet", range(rows), v=[rows] * rows)
        options = {"id_from_path": "p", "read_by": read_by} | options
        client.import_files(name, f"{web.url}/shared/*.parquet", **options)
        return column(client.collection(name))

    with as_0_5(), pytest.MonkeyPatch.context() as patch:
        claim_widely(patch, 0 if is_among_many else 9)
        first = load(3, read_by="client")
    assert load(3, replace=is_among_many) == first
    with pytest.raises(medoid.Conflict, match="--replace"):
        load(2)
    assert load(1, replace=True) == {"p/run%201/0": 1}
    assert load(1, id_from_path="q") == {"p/run%201/0": 1, "q/run 1/0": 1}
