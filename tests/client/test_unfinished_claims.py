"""Only a finished import settles whose rows have the IDs of a file, and it does so file by file."""

import os
from contextlib import nullcontext
from unittest import mock

import numpy as np
import pytest

from medoid.api.collections import BeginImport, MadeIds
from medoid.api.importing import CLAIMS_A_PAGE
from medoid.catalog.data import ID_CLAIMS
from medoid.coordinator.data.imports import claims
from medoid.errors import Conflict, TooLarge
from tests.data.helpers import coordinator
from tests.support.importing import abandon_all, before, claim_widely, column, left_unfinished
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.fixture
def load(client, name, tmp_path):
    """Writes files of so many rows with one value, and imports their folder."""

    def load(folder, v=None, into=name, files=(), **options):
        for stem, rows in dict(files).items():
            write_points(path := tmp_path / folder / f"{stem}.parquet", range(rows), seed=v, v=[v] * rows)
            os.utime(path, (v, v))
        return client.import_files(into, tmp_path / folder, id_from_path="p", **options)

    return load


def rows(v, **files):
    return {f"p/{stem}/{row}": v for stem, count in files.items() for row in range(count)}


def test_stopped_imports_do_not_hide_a_finished_one(client, name, load):
    load("in", 1, files={"a": 9})
    for stem in "bc":
        with left_unfinished():
            load("in", 2, files={stem: 3})
    with pytest.raises(Conflict, match="an earlier import made the IDs p/a/"):
        load("in", 3, files={"a": 4})
    assert column(client.collection(name)) == rows(1, a=9)


def test_a_stopped_replacement_does_not_let_its_mended_file_replace(client, name, load):
    load("old", 1, files={"a": 9})
    with left_unfinished():
        load("new", 2, files={"a": 5}, replace=True)
    with pytest.raises(Conflict, match="an earlier import made the IDs p/a/"):
        load("new", 3, files={"a": 4})
    assert column(client.collection(name)) == rows(1, a=9)


def test_a_stopped_replacement_resumes_in_its_turn(client, name, load):
    load("old", 1, files={"a": 9})
    with left_unfinished():
        load("new", 2, files={"a": 5}, replace=True)
    client.collection(name).insert(["p/a/0", "p/a/7"], np.ones((2, 8)), v=[3, 3])
    assert load("new", replace=True).resumed == 5
    assert column(client.collection(name)) == rows(2, a=5) | {"p/a/0": 3, "p/a/7": 3}


def test_a_run_needs_the_option_again_only_if_that_had_an_effect(client, name, load):
    with left_unfinished():
        load("old", 1, files={"a": 9}, replace=True)
    assert load("old").resumed == 9
    load("new", 2, files={"a": 5}, replace=True)
    client.collection(name).insert(["p/a/7"], np.ones((1, 8)), v=[3])
    with left_unfinished():
        load("new", replace=True)
    with pytest.raises(Conflict, match="begun with --replace"):
        load("new")
    abandon_all(client.collection(name))
    load("new")
    assert column(client.collection(name)) == rows(2, a=5) | {"p/a/7": 3}


def test_a_stopped_import_does_not_hide_rows_that_came_with_their_ids(client, name, load):
    with left_unfinished():
        load("in", 1, files={"a": 9})
    client.collection(name).insert(["p/a/3"], np.ones((1, 8)), v=[2])
    with pytest.raises(Conflict, match="unknown file"):
        load("in", 3, files={"a": 8})
    assert load("in", 1, files={"a": 9}).gave_way == 1
    assert column(client.collection(name)) == rows(1, a=9) | {"p/a/3": 2}


def test_an_abandoned_replacement_of_such_rows_leaves_no_difference(client, name, load):
    points = client.create_collection(name, 8, id_type="string")
    points.insert(["p/a/3"], np.ones((1, 8)), v=[1])
    with left_unfinished():
        load("in", 2, files={"a": 9}, replace=True)
    abandon_all(points)
    points.delete(["p/a/3"])
    load("in")
    assert column(points) == rows(2, a=9)


def test_a_file_does_not_pass_as_mended_if_the_earlier_import_was_only_slow(client, name, load, monkeypatch):
    def overlap():
        with left_unfinished():
            load("in", 2, files={"a": 4})

    before(monkeypatch, "finish_import", overlap)
    load("in", 1, files={"a": 9})
    points = client.collection(name)
    with pytest.raises(Conflict, match="--replace"):
        points.finish_import(points.imports()[0].import_id)
    assert column(points) == rows(1, a=9)
    assert load("in", replace=True).resumed == 4
    assert column(points) == rows(2, a=4)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_folder_that_was_claimed_as_a_whole_can_grow(client, name, load, monkeypatch, is_repeated):
    with monkeypatch.context() as patch:
        claim_widely(patch, 1)
        load("in", 1, files={"a": 3, "b": 3})
    if is_repeated:  # which tells each file's content
        load("in")
    load("in", 2, files={"c": 2}, skip_known=not is_repeated)
    with pytest.raises(Conflict, match="--replace"):
        load("other", 3, files={"a": 1})
    assert column(client.collection(name)) == rows(1, a=3, b=3) | rows(2, c=2)


def begin(points, fingerprint, contents, replace=False):
    files = {f"shard-{number:07}": content for number, content in contents.items()}
    made = MadeIds(prefix="p", files=files, rows=dict.fromkeys(files, 5), replace=replace)
    return points.begin_import(BeginImport(fingerprint=fingerprint, source=fingerprint, made_ids=made))


async def claimed(cluster, points):
    async with coordinator(cluster) as data:
        return [len(each.record) for each in await ID_CLAIMS.scan(data.context.etcd, points.info.uid + "/")]


async def test_very_many_files_are_claimed_one_by_one(cluster, client, name):
    points, many = client.create_collection(name, 8, id_type="string"), range(2 * CLAIMS_A_PAGE + 5)
    points.abandon_import(begin(points, "stopped", dict.fromkeys(many, "y")).import_id)
    assert await claimed(cluster, points) == []
    points.finish_import(begin(points, "first", dict.fromkeys(many, "x")).import_id)
    points.finish_import(begin(points, "grown", dict.fromkeys(range(len(many) + 1), "x")).import_id)
    assert sum(await claimed(cluster, points)) == len(many) + 1
    points.insert(["another"], np.ones((1, 8)))
    client.copy_collection(name, f"{name}.2")
    for each in points, client.collection(f"{name}.2"):
        for number in 0, CLAIMS_A_PAGE, len(many):
            with pytest.raises(Conflict, match=f"an earlier import made the IDs p/shard-{number:07}/"):
                begin(each, "other", {number: "y"})
        assert begin(each, "same", {CLAIMS_A_PAGE + 1: "x"}).outdated == {}
        assert begin(each, "other", {CLAIMS_A_PAGE: "y"}, True).outdated == {f"shard-{CLAIMS_A_PAGE:07}": 5}


async def test_the_pages_of_an_import_that_is_then_refused_go_too(cluster, client, name, world, monkeypatch):
    async def refuse(*_):
        raise TooLarge("no room")

    points = client.create_collection(name, 8, id_type="string")
    with world.everywhere():
        monkeypatch.setattr("medoid.coordinator.data.imports.service.Imports._new_stage", refuse)
    with pytest.raises(TooLarge):
        begin(points, "many", dict.fromkeys(range(CLAIMS_A_PAGE + 1), "x"))
    assert await claimed(cluster, points) == []


@pytest.mark.parametrize("is_rival", [False, True])
async def test_files_are_judged_anew_only_if_a_claim_has_come_meanwhile(cluster, client, name, is_rival):
    """Another import begins and ends each time that the run has judged its files."""
    points = client.create_collection(name, 8, id_type="string")
    made, judge, judged = MadeIds(prefix="p", files={"shard-0000000": "y"}), claims._judge, []

    def slowly(*arguments):
        judged.append(judge(*arguments))
        assert len(judged) < 5
        other = (
            begin(points, "rival", {0: "x"})
            if is_rival
            else points.begin_import(BeginImport(fingerprint="f"))
        )
        points.finish_import(other.import_id)
        return judged[-1]

    async with coordinator(cluster) as data:
        await data.clock.refresh()
        collection = (await data.collections.get(name)).record
        with (
            mock.patch.object(claims, "_judge", lambda *a: (slowly if a[3].made_ids == made else judge)(*a)),
            pytest.raises(Conflict, match="an earlier import") if is_rival else nullcontext(),
        ):
            await data.imports.begin(collection, BeginImport(fingerprint="slow", made_ids=made))
    assert len(judged) == 1
