"""A list of IDs that would make an exclusion or a purge miss is refused."""

import gzip
from pathlib import Path

import numpy as np
import pytest

import medoid
from medoid.api.jobs import JobInfo
from medoid.errors import BadRequest
from medoid.readers import read_ids
from tests.client.helpers import cli, refusal

pytestmark = pytest.mark.simulated

X = np.random.default_rng(0).normal(size=(30, 4)).astype("f4")
IDS = [f"images/{n}.jpg" for n in range(30)]
OTHERS = [f"./{each}" for each in IDS[5:20]]


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def collection(client, name):
    collection = client.create_collection(name, 4, id_type="string", partitions=2)
    collection.insert(IDS, X)
    return collection


@pytest.fixture(params=["in process", "cluster"])
def rows(request):
    return request.getfixturevalue("collection") if request.param == "cluster" else medoid.Points(X, IDS)


def save(path, ids):
    Path(path).parent.mkdir(exist_ok=True)
    Path(path).write_text("".join(f"{each}\n" for each in ids))
    return Path(path)


def test_each_list_to_exclude_must_name_a_row(rows):
    files = [save("d/a_validation.txt", IDS[:5]), save("d/test.txt", OTHERS)]
    for lists in files, [IDS[:5], OTHERS], "d", "d/*.txt":
        result = rows.select(30, exclude=lists, allow_unmatched_exclude=True)
        assert set(result.ids) == set(IDS[5:])
        with pytest.raises(BadRequest, match=r"list 2 of --exclude.*'\./images/5\.jpg'"):
            rows.select(30, exclude=lists)
    assert set(rows.select(30, exclude=[IDS[:5], [], [*OTHERS, IDS[0]]]).ids) == set(IDS[5:])


def test_numbered_files_are_one_list(rows):
    save("d/part-0.txt", IDS[:5]), save("d/part-1.txt", OTHERS), save("d/part-2.txt", [])
    assert set(rows.select(30, exclude="d").ids) == set(IDS[5:])
    save("d/test.txt", [])
    with pytest.raises(BadRequest, match="a file of d holds no ID"):
        rows.select(30, exclude="d")


@pytest.mark.parametrize("option", ["candidates_ids", "represent_ids"])
def test_each_list_of_candidates_or_targets_must_name_a_row(rows, option):
    with pytest.raises(BadRequest, match="list 1 of --" + option.replace("_", "-")):
        rows.select(3, candidates="true", **{option: [OTHERS, IDS[:5]]})


def test_repeated_options_are_separate_lists(collection):
    np.savez("rows.npz", id=IDS, emb=X)
    lists = "--exclude", save("a.txt", IDS[:5]), "--exclude", save("b.txt", OTHERS)
    for target in [collection.name], ["--from", "rows.npz"]:
        assert "list 2 of --exclude" in refusal("select", *target, "-k", 3, *lists)


@pytest.mark.parametrize(
    ("sizes", "cause"),
    [({"exclude": [1, 15]}, "list 2"), ({"exclude": [1]}, "add up"), ({"given": [1]}, "not have")],
)
def test_lists_are_told_apart_over_http(cluster, collection, sizes, cause):
    job = {"collection": collection.name, "k": 3, "exclude": [IDS[0], *OTHERS], "list_sizes": sizes}
    with pytest.raises(BadRequest, match=cause):
        cluster.transport().call("POST", "/v1/jobs", JobInfo, job)


def test_a_stray_space_hides_no_id(collection):
    path = save("a.txt", [IDS[0], f"{IDS[1]} ", "  "])
    with pytest.raises(BadRequest, match=r"'images/1\.jpg '"):
        medoid.Points(X, IDS).select(3, exclude=path)
    with pytest.raises(BadRequest, match=r"nothing was deleted.*'images/1\.jpg '.*remove the spaces"):
        collection.delete(path)
    collection.insert([f"{IDS[1]} "], X[:1])
    assert len(collection.select(31, exclude=path).ids) == 29
    collection.delete(path)
    assert collection.snapshot().rows == 29


FAILED = [
    "version https://git-lfs.github.com/spec/v1\noid sha256:00\nsize 60\n",
    "\ufeff\n\n<!DOCTYPE html>\n<p>Sign in",
    "<!-- proxy -->\n<head><title>Sign in</title></head>",
    '<?xml version="1.0"?><Error><Code>AccessDenied</Code></Error>',
    '{"message": "Bad credentials"}',
    '{\n  "error": {"code": 403}\n}',
    "404: Not Found",
    "Unauthorized\n",
    "HTTP/1.1 302 Found\r\nLocation: /login\r\n",
    "a\n".encode("utf-16-le").decode(),
]


@pytest.mark.parametrize("content", FAILED)
@pytest.mark.parametrize("path", ["a.txt", "a", "a.txt.gz", "a.csv", "a.tsv", "a.json", "a.jsonl", "a.npy"])
def test_a_failed_download_is_no_list(path, content):
    Path(path).write_bytes(gzip.compress(content.encode()) if path.endswith("gz") else content.encode())
    with pytest.raises(BadRequest, match=path):
        read_ids(path, "string")


@pytest.mark.parametrize("first", ["<urn:uuid:0a>", "ORCL", "{0a-1b}", "[a] b", "Not Found", "</s>", "404"])
def test_ids_may_look_odd(first):
    assert read_ids(save("a.txt", [first, "b"]), "string").to_pylist() == [first, "b"]


def test_no_list_is_written_that_would_not_be_read():
    with pytest.raises(BadRequest, match=r"cannot be a \.txt file"):
        medoid.select(X[:1], 1, ids=["<html>"]).write("a.txt")


def test_a_purge_refuses_what_a_failed_download_leaves_and_may_be_repeated(collection):
    command = "delete", collection.name, "--purge", "--ids"
    assert "Git LFS" in refusal(*command, save("a.txt", FAILED[:1]))
    assert "--allow-unmatched" in refusal(*command, save("a.txt", []))
    cli(*command, "a.txt", "--allow-unmatched")
    save("d/ours.txt", IDS[:5]), save("d/theirs.txt", OTHERS[:1])
    assert "5 of 6 IDs matched" in cli(*command, "d", "--allow-unmatched").out
    assert "0 of 6 IDs matched" in cli(*command, "d").out


@pytest.mark.parametrize("lines", [["Entry not found"], OTHERS, [f'"{IDS[0]}"'], [",".join(IDS)]])
def test_a_first_purge_that_names_no_row_is_no_repeat(collection, lines):
    command = "delete", collection.name, "--purge", "--ids"
    save("d/good.txt", IDS[:5]), save("d/other.txt", lines)
    for path in "d/other.txt", "d/other.txt", "d":
        assert "names no row" in refusal(*command, path)
    assert f"0 of {len(lines)} ID" in cli(*command, "d/other.txt", "--dry-run").out
    assert collection.snapshot().rows == 30


def test_a_later_purge_that_names_no_row_passes_only_as_a_repeat(collection):
    command = "delete", collection.name, "--purge", "--ids"
    collection.delete(IDS[:5], purge=True)
    for _ in range(2):
        assert "names no row" in refusal(*command, save("wrong.txt", [IDS[5] + "x"]))
    assert "names no row" in refusal(*command, save("grown.txt", [*IDS[:5], IDS[5] + "x"]))
    assert not collection.delete(save("again.txt", IDS[4::-1]), purge=True, dry_run=True).never_purged
