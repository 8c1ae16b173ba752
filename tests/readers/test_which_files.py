"""No file with rows or IDs is passed over, and none is read whose rows are outdated."""

import glob
import os
import shutil

import pytest

import medoid
from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.schema import ID, VECTOR
from tests.client.helpers import attempt, cli_json
from tests.readers.saving import IDS, NAMES, ROWS, X, jsonl, npy, parquet, raw, read, shards, text
from tests.support.lake import delta_commit, inline_vector

pytestmark = pytest.mark.usefixtures("in_own_folder")

PATHS = ["d", "d/*", "d/*/*.parquet", "d/**/*.parquet"]


def listed_ids(path):
    return sorted(read_ids(path, "int64").to_pylist())


@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("name", ["_logos", "__background__", "_templates", "_tmpX3", "_my_metadata", "_"])
def test_a_folder_is_read_whatever_its_name_starts_with(name, path):
    shards("d/a/p.parquet", f"d/{name}/p.parquet")
    assert sorted(read(path)[ID]) == listed_ids(path) == IDS


@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("name", ["_temporary", "_unfinished", "__MACOSX", ".ipynb_checkpoints", ".git"])
def test_a_writers_leftovers_are_passed_over(name, path, caplog):
    shards("d/a/p.parquet", f"d/{name}/p.parquet")
    assert read(path)[ID] == listed_ids(path) == IDS[:6]
    assert name in caplog.text


@pytest.mark.parametrize("path", ["d", "d/**/*.parquet"])
@pytest.mark.parametrize("name", [".NET/p.parquet", ".p.parquet"])
def test_rows_under_any_other_hidden_name_are_refused(name, path):
    shards("d/a.parquet", f"d/{name}")
    for way in read, listed_ids:
        with pytest.raises(BadRequest, match=f"{name} is hidden"):
            way(path)
    assert read(["d/[!.]*.parquet", f"d/{name}"])[ID] == IDS


def test_hidden_settings_are_no_rows():
    shards("d/a.parquet")
    jsonl("d/.zenodo.json", {"title": "a"})
    text("d/.gitattributes", ["*.parquet filter=lfs"])
    assert read()[ID] == read("d/*")[ID] == IDS


def test_a_folder_of_lists_passes_over_none():
    text("d/a.txt", [1])
    text("d/state.txt", [2])
    text("d/README.md", ["# Requests"])
    raw("d/_SUCCESS", b"")
    assert listed_ids("d") == [1, 2]
    text("d/late.lst", [3, 4])
    with pytest.raises(BadRequest, match=r"late\.lst may be a list"):
        listed_ids("d")


@pytest.mark.parametrize("path", ["d", "d/**/*.parquet", "d/*/*.parquet"])
def test_a_dead_link_counts_only_if_it_may_lead_to_rows(path):
    shards("d/a/p.parquet")
    for name in "d/1.jpg", "d/a/model.pt":
        os.symlink("gone", name)
    assert read(path)[ID] == listed_ids(path) == IDS
    for name in "d/a/q.parquet", "d/disk2":
        os.symlink("gone", name)
        for way in read, listed_ids:
            with pytest.raises(BadRequest, match=name):
                way(path)
        os.remove(name)


@pytest.mark.parametrize(
    ("name", "size", "is_read"),
    [
        ("setid.mat", 20, True),
        ("labels.h5", 900, True),
        ("web.mat", 900, False),
        ("model_b_emb.h5", 900, False),
    ],
)
def test_a_format_that_is_not_read_is_refused_only_if_it_may_hold_rows(name, size, is_read):
    npy("d/features.npy", X)
    raw(f"d/{name}", bytes(size))
    if is_read:
        assert read()[VECTOR] == ROWS
    else:
        with pytest.raises(BadRequest, match=f"{name} may hold rows"):
            read()


@pytest.mark.parametrize("form", ["train-{:05}-of-00003", "shard_{}_of_3", "p{}of3-0a1b"])
@pytest.mark.parametrize("start", [0, 1])
def test_a_missing_shard_is_refused_however_the_others_are_given(form, start, caplog):
    shards(*(names := [f"d/{form.format(start + n)}.parquet" for n in range(3)]))
    assert read(names[:2])[ID] == IDS[:8]  # the third is there, and was not asked for
    assert "only 2 of the 3" in caplog.text
    os.rename(names[2], f"{names[2]}.incomplete")
    for path in "d/*.parquet", names[:2]:
        with pytest.raises(BadRequest, match=r"only 2 of the 3.*--as-given"):
            read(path)
    os.remove(f"{names[2]}.incomplete")
    for path in "d", "d/*":
        for way in read, listed_ids:
            with pytest.raises(BadRequest, match="only 2 of the 3"):
                way(path)
    assert read(names[0])[ID] == listed_ids(names[0]) == IDS[:4]
    assert len(medoid.Points.read("d", as_given=True).select(9).ids) == 8
    for option in ["--as-given"], ["--expected-rows", 12]:
        assert cli_json("select", "--from", "d", "-k", 1, *option)["points"] == 8


def test_shards_are_counted_through_all_folders():
    shards("d/a/0-of-2.parquet", "d/b/1-of-2.parquet", "d/c/0-of-2.parquet", "d/c/1-of-2.parquet")
    assert read()[ID] == IDS
    shutil.rmtree("d/b")
    with pytest.raises(BadRequest, match="only 3 of the 4"):
        read()


@pytest.mark.parametrize(
    "log", ["_delta_log/0.json", ".hoodie/hoodie.properties", "_spark_metadata/0", "metadata/1.metadata.json"]
)
def test_a_logged_table_is_refused_when_a_shell_names_its_files(log):
    shards("t/data/a.parquet", "t/data/b.parquet")
    text(f"t/{log}", ["{}"])
    arguments = "select", "-k", 1, "--from", *sorted(glob.glob("t/data/*.parquet"))
    ran = attempt(*arguments)
    assert (ran.code, "--as-given" in ran.err) == (2, True)
    assert cli_json(*arguments, "--as-given")["points"] == 12
    with pytest.raises(BadRequest, match="deleted and outdated rows"):
        listed_ids("t/data/*.parquet")


def test_the_files_that_deltas_log_has_as_current_may_be_named():
    shards("t/old.parquet", "t/marked.parquet", "t/a=1/new one.parquet", "t/stray.parquet")
    added = ({"add": {"path": f"{name}.parquet"}} for name in ("old", "marked"))
    delta_commit(
        f"t/_delta_log/{0:020}.json",
        {"protocol": {"minReaderVersion": 3, "readerFeatures": ["deletionVectors"]}},
        *added,
    )
    delta_commit(
        f"t/_delta_log/{1:020}.json",
        {"remove": {"path": "old.parquet"}},
        {"remove": {"path": "marked.parquet"}},
        {
            "add": {
                "path": "marked.parquet",
                "stats": '{"numRecords": 3}',
                "deletionVector": inline_vector([0]),
            }
        },
        {"add": {"path": "a=1/new%20one.parquet"}},
    )
    assert read("t/a=1/new one.parquet")[ID] == IDS[6:9]
    for name in "old", "marked", "stray":
        with pytest.raises(BadRequest, match=f"{name}.parquet is in a table of Delta"):
            read(["t/a=1/new one.parquet", f"t/{name}.parquet"])


@pytest.mark.parametrize("has_label", [False, True])
@pytest.mark.parametrize(
    "stems",
    [
        ("minilm", "mpnet"),
        ("minilm/0", "mpnet/0"),
        ("model_a", "model_b"),
        ("vit_b16", "vit_b32"),
        ("model1", "model2"),
    ],
)
def test_two_models_tables_of_the_same_rows_are_refused(stems, has_label):
    for stem, sign in zip(stems, (1, -1), strict=True):
        parquet(f"d/{stem}.parquet", emb=(sign * X).tolist(), **{"model": [stem] * 12} if has_label else {})
    with pytest.raises(BadRequest, match="more than one set"):
        read()
    assert len(read("d/**/*.parquet")[ID]) == 24


@pytest.mark.parametrize("stems", [("minilm", "mpnet"), ("resnet50", "resnet101"), ("emb_0", "emb_1")])
@pytest.mark.parametrize("kept", [slice(None), slice(2, None), slice(None, None, -1)], ids=str)
def test_tables_that_share_their_texts_are_refused_whatever_their_names_and_lengths(stems, kept):
    parquet(f"d/{stems[0]}.parquet", emb=ROWS, text=NAMES)
    parquet(f"d/{stems[1]}.parquet", emb=(-X[kept]).tolist(), text=NAMES[kept])
    with pytest.raises(BadRequest, match="more than one set"):
        read()


def test_shards_that_share_their_labels_are_one_set():
    for number, sign in enumerate((1, -1)):
        parquet(f"d/emb_{number}.parquet", emb=(sign * X).tolist(), label=(NAMES[:10] * 2)[:12])
    assert len(read()[ID]) == 24


def test_sets_are_compared_by_all_their_shards():
    for name, part in ("minilm", slice(12)), ("mpnet-0", slice(5)), ("mpnet-1", slice(5, 12)):
        parquet(f"d/{name}.parquet", emb=(len(name) * X[part]).tolist())
    with pytest.raises(BadRequest, match="more than one set"):
        read()


@pytest.mark.parametrize(("column", "options"), [(NAMES, {}), (IDS, {"id_column": "item"})])
def test_tables_of_equal_length_are_one_set_if_their_points_differ(column, options):
    for stem, part in ("books", slice(6)), ("web", slice(6, 12)):
        parquet(f"d/{stem}.parquet", emb=ROWS[part], item=column[part])
    assert read(**options)[VECTOR] == ROWS


def test_a_file_without_an_ending_may_start_with_an_underscore():
    shards("d/a1", "d/_b1")
    assert sorted(read()[ID]) == IDS
    text("e/a1", ["a b"]), text("e/_b1", ["c d"]), raw("e/_started_17", b""), text("e/_committed_17", ["{}"])
    assert read_ids("e", "string").to_pylist() == ["c d", "a b"]
