"""`dedup --update` and `match --update`, against NumPy and against whole jobs."""

import asyncio
import pkgutil
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.catalog.data import BLOBS, IMPORTS, PINS
from medoid.client.notes import Note
from tests.client.helpers import cli, cli_json, refusal
from tests.support.backups import back_up
from tests.support.cluster import eventually, team_client
from tests.support.copies import assert_covers, unit, with_copies
from tests.support.purging import Crowd, scan

pytestmark = pytest.mark.simulated

DIM, THRESHOLD = 24, 0.95
OTHERS = with_copies(2000)[0][::20]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch, client):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


class Weeks:
    """A collection that changes, and what it should hold."""

    def __init__(self, client, name, first=1500, most=2000, **options):
        self.client, self.name, self.saved = client, name, f"{name}-saved"
        self.rows = client.create_collection(name, DIM, **{"partitions": 2, "split_at": 900} | options)
        self.vectors, self.random = with_copies(most)[0], np.random.default_rng(1)
        self.score, self.live, self.next = self.random.integers(9, size=most), set(), first
        self.write(range(first))

    def write(self, ids):
        self.rows.insert(ids := list(ids), self.vectors[ids], score=self.score[ids])
        self.live.update(ids)

    def change(self, count=60):
        """Returns the rows that are new or replaced, and those that are deleted."""
        replaced, deleted = self.random.permutation(sorted(self.live))[: 2 * count].reshape(2, -1).tolist()
        self.vectors[replaced] = self.random.permutation(self.vectors)[:count]
        self.score[replaced] = self.random.integers(9, size=count)
        self.write(written := [*replaced, *range(self.next, self.next + count)])
        self.rows.delete(deleted)
        self.live, self.next = self.live - {*deleted}, self.next + count
        return {*written}, {*deleted}

    def entries(self, name=None, columns=("kept", "representative", "similarity")):
        annotation = self.client.collection(name or self.saved)
        table = pa.concat_tables(annotation.read_rows(annotation.snapshot().name))
        return table.select(["$id", *columns]).sort_by("$id")

    def matches(self):
        return by_id(self.entries(columns=("nearest", "similarity")))


def by_id(table):
    return {row[0]: row[1:] for row in zip(*(each.to_pylist() for each in table.columns), strict=True)}


def assert_nothing_left(cluster):
    assert not scan(cluster, PINS) and not scan(cluster, IMPORTS)
    assert not [each for each in scan(cluster, BLOBS) if each.key.endswith("/gone")]


@pytest.mark.parametrize(
    ("size", "options"),
    [(1500, {}), (1500, {"prefer": "score", "where": "score > 0", "seed": 3}), (60_000, {"prefer": "score"})],
)
def test_verdicts_stand_unless_a_row_or_its_representative_has_changed(cluster, client, name, size, options):
    weeks = Weeks(client, name, size, size + 500, split_at=size * 3 // 5)
    weeks.rows.dedup(THRESHOLD, save_as=weeks.saved, **options)
    for _ in range(2):
        before, (written, deleted) = by_id(weeks.entries()), weeks.change()
        told = weeks.rows.dedup(update=weeks.saved)
        passing = sorted(row for row in weeks.live if weeks.score[row] or "where" not in options)
        kept = assert_covers(table := weeks.entries(), weeks.vectors, THRESHOLD, passing)
        after, judged, gone = by_id(table), by_id(told.to_arrow()), written | deleted
        assert (
            judged.keys()
            == {row for row in passing if row in written or before[row][1] in gone}
            > written & {*passing}
        )
        assert after == {row: judged.get(row) or before[row] for row in passing}
        assert (told.updated, told.points, told.kept) == (weeks.saved, len(judged), len(told.ids))
        assert told.request == {"threshold": THRESHOLD, "where": None} | {
            name: options[name] for name in options.keys() - {"seed"}
        }
        settled = np.setdiff1d(kept, told.ids)
        near = unit(weeks.vectors[told.ids]) @ unit(weeks.vectors[settled]).T >= THRESHOLD
        if "prefer" in options:
            assert all(weeks.score[row] <= weeks.score[each[1]] for row, each in judged.items())
            near &= weeks.score[told.ids][:, None] <= weeks.score[settled]
        assert not near.any()
        assert weeks.rows.select(1, with_=weeks.saved, where="kept").points == len(kept)
    assert weeks.rows.dedup(update=weeks.saved).to_arrow().shape == (0, 4) and by_id(weeks.entries()) == after
    assert_nothing_left(cluster)


@pytest.mark.parametrize(
    "option", [{"above": 0.9}, {"below": 0.9}, {"top": 50}, {"above": 1.0, "where": "score = 1"}]
)
def test_an_updated_match_is_that_of_a_whole_job(client, name, option):
    weeks, other = Weeks(client, name), client.create_collection(f"{name}-test", DIM, id_type="string")
    other.insert(list(map(str, range(len(OTHERS)))), OTHERS + 0.01)
    weeks.rows.match(other.name, save_as=weeks.saved, **option)
    for week in range(3):
        written, _ = weeks.change()
        if week == 1:
            other.insert(["late"], weeks.vectors[[5]] + 0.01)
        told, whole = weeks.rows.match(update=weeks.saved), weeks.rows.match(other.name, **option)
        assert (
            weeks.rows.select(1, with_=weeks.saved, where="nearest is null").points
            == len(weeks.live) - whole.rows
        )
        assert not whole.rows or weeks.matches() == by_id(whole.to_arrow())
        judged = sum(weeks.score[row] == 1 or "where" not in option for row in written)
        assert told.points == (whole.points if week == 1 or "top" in option else judged)


def test_a_filter_on_another_annotation_is_read_anew(client, name):
    weeks, unique = Weeks(client, name), f"{name}-unique"
    (flags := weeks.rows.annotate(f"{name}-flags")).insert(range(0, 1500, 5), is_bad=True)
    filtered = {"with_": [flags.name, unique], "where": "kept and is_bad is null"}
    weeks.rows.dedup(THRESHOLD, with_=flags.name, where="is_bad is null", save_as=unique)
    weeks.rows.match(OTHERS, below=0.9, save_as=weeks.saved, **filtered)
    weeks.change(), flags.delete(range(0, 700, 5)), flags.insert(range(1, 700, 5), is_bad=True)
    with pytest.raises(medoid.Conflict, match=f"medoid dedup {name} --update {unique}"):
        weeks.rows.match(OTHERS, update=weeks.saved)
    weeks.rows.dedup(update=unique)
    passing = sorted(weeks.live - {*range(700, 1500, 5), *range(1, 700, 5)})
    assert_covers(weeks.entries(unique), weeks.vectors, THRESHOLD, passing)
    weeks.rows.match(OTHERS, update=weeks.saved)
    assert weeks.matches() == by_id(weeks.rows.match(OTHERS, below=0.9, **filtered).to_arrow())


def test_earlier_snapshots_of_the_annotation_keep_their_verdicts_and_their_refusals(client, name):
    weeks = Weeks(client, name)
    for week in range(3):
        weeks.rows.snapshot(f"w{week}")
        weeks.rows.dedup(THRESHOLD, **{"update" if week else "save_as": weeks.saved})
        client.collection(weeks.saved).snapshot(f"w{week}")
        weeks.change()
    for week in range(3):
        asked = {"with_": f"{weeks.saved}@w{week}", "where": "kept or not kept"}
        assert weeks.rows.select(1, snapshot=f"w{week}", **asked).points == 1500
        with pytest.raises(medoid.Conflict, match="has no verdict"):
            weeks.rows.select(1, snapshot=f"w{(week + 1) % 3}", **asked)
    with pytest.raises(medoid.Conflict, match="later than 'w1'"):
        weeks.rows.dedup(update=weeks.saved, snapshot="w1")


def test_the_command_line_reads_the_files_again(client, name, tmp_path, monkeypatch):
    weeks, unique = Weeks(client, name), f"{name}-unique"
    pq.write_table(pa.table({"key": range(7, 107), "a": list(OTHERS), "b": list(-OTHERS)}), "test.parquet")
    files = "--against", "test.parquet", "--vector-column", "a", "--id-column", "key", "--above", 0.9
    cli("match", name, *files, "--save-as", weeks.saved)
    cli("dedup", name, "--threshold", THRESHOLD, "--save-as", unique)
    weeks.change()
    cli("match", name, *files, "--out", "whole.parquet")
    monkeypatch.chdir(tmp_path.parent)
    assert cli_json("match", name, "--update", weeks.saved)["points"] == 120
    assert weeks.matches() == by_id(pq.read_table(tmp_path / "whole.parquet"))
    assert weeks.rows.match(update=weeks.saved).points == 0
    assert f"updated {unique}: kept" in cli("dedup", name, "--update", unique).out
    assert "also an input" in refusal(
        "match", name, "--update", weeks.saved, "--out", tmp_path / "test.parquet"
    )
    (tmp_path / "test.parquet").unlink()
    assert "give --against" in refusal("match", name, "--update", weeks.saved)


def test_refusals_change_nothing(cluster, client, name):
    weeks, other = Weeks(client, name), Weeks(client, f"{name}-other")
    weeks.rows.dedup(THRESHOLD, save_as=(saved := weeks.saved))
    weeks.rows.match(OTHERS, above=0.9, save_as=(leaks := f"{name}-leaks"))
    weeks.rows.select(3, save_as=f"{name}-picks"), weeks.change()
    before = weeks.entries(), weeks.entries(leaks, ["nearest"])
    for words, message in [
        (("dedup", name), "--threshold"),
        (("match", name, "--above", 0.9), "--against"),
        (("dedup", name, "--update", "nothing"), "nothing"),
        (("dedup", other.name, "--update", saved), "is no annotation of"),
        (("dedup", name, "--update", f"{name}-picks"), "cannot be updated"),
        (("dedup", name, "--update", leaks), "saved by a match"),
        (("dedup", name, "--update", saved, "--threshold", 0.9), "had --threshold 0.95"),
        (("dedup", name, "--update", saved, "--where", "score = 1"), "had no --where"),
        (("dedup", name, "--update", saved, "--save-as", "new"), "only one of them"),
        (("dedup", "--from", "rows.npy", "--update", saved), "does not go with --from"),
        (("match", name, "--update", leaks), "give --against again"),
    ]:
        assert message in refusal(*words)
    for role, message in ("read", "role write"), ("write", "only team"):
        with pytest.raises(medoid.Forbidden, match=message):
            team_client(cluster, role).collection(name).dedup(update=saved)
    assert (weeks.entries(), weeks.entries(leaks, ["nearest"])) == before


def test_over_http_the_first_to_end_wins_and_one_outlives_its_coordinator(cluster, client, name):
    def begin():
        asked = {"collection": name, "update": weeks.saved, "against_pieces": 1}
        return "/v1/jobs/" + http.call("POST", "/v1/jobs/match", message=asked)["job"]

    def finish(path):
        rows = [{"id": row, "vector": each.tolist()} for row, each in enumerate(OTHERS)]
        http.call("POST", f"{path}/against", message={"rows": rows})
        return http.call("GET", path, query={"wait": 120})

    weeks, http = Weeks(client, name), cluster.transport()
    weeks.rows.match(OTHERS, above=0.9, save_as=weeks.saved)
    weeks.change()
    late = begin()
    weeks.change()
    first = begin()
    cluster.restart("coordinator")
    assert finish(first)["state"] == "done"
    assert "meanwhile" in finish(late)["failure"]["error"]
    assert weeks.matches() == by_id(weeks.rows.match(OTHERS, above=0.9).to_arrow())


def test_a_purged_representative_is_replaced_and_leaves_nothing(cluster, steward, client, tmp_path):
    crowd = Crowd(cluster)
    saved, ring = f"{crowd.name}-saved", [f"{crowd.name}-copy-{at}" for at in range(4)]
    crowd.points.insert(ring, 1 + np.eye(4, 16) / 100, score=[3, 2, 1, 0])
    crowd.written |= {each: [] for each in ring}
    crowd.points.dedup(0.99, prefer="score", save_as=saved)
    crowd.points.delete(ring[:1])
    assert crowd.points.dedup(update=saved).ids == [ring[1]]
    back_up(cluster, tmp_path / "backup")
    state = crowd.purge(ring[:2])
    steward.until()
    assert state()["state"] == "done" and not crowd.left_of(ring[:2])
    told = by_id(crowd.points.dedup(update=saved).to_arrow())
    assert {row: each[:2] for row, each in told.items()} == {
        ring[2]: (True, ring[2]),
        ring[3]: (False, ring[2]),
    }
    crowd.restore(tmp_path / "backup")
    assert by_id(crowd.points.dedup(update=saved).to_arrow()) == told


def test_no_path_reaches_the_cluster_and_no_annotation_names_a_users_files(cluster, client, name, tmp_path):
    weeks, http, mine = Weeks(client, name), cluster.transport(), f"{name}-mine"
    np.save(file := tmp_path / "private-folder.npy", OTHERS)
    told = weeks.rows.match(file, above=0.9, save_as=mine)
    info = http.call("GET", f"/v1/collections/{mine}")
    assert "private-folder" not in str([info, http.call("GET", f"/v1/jobs/{told.job}")])
    asked = {"collection": name, "save_as": weeks.saved, "above": 0.9, "against_pieces": 1}
    path = (
        "/v1/jobs/"
        + http.call("POST", "/v1/jobs/match", message=asked | {"against_note": info["against_note"]})["job"]
    )
    http.call("POST", f"{path}/against", message={"rows": [{"id": 0, "vector": OTHERS[0].tolist()}]})
    assert http.call("GET", path, query={"wait": 120})["state"] == "done"
    assert "give --against again" in refusal("match", name, "--update", weeks.saved)
    for _ in range(2):
        assert weeks.rows.match(update=mine).points == 0
    (note,) = (tmp_path / "state").glob("**/*.json")
    note.unlink()  # as for another user
    assert "give --against again" in refusal("match", name, "--update", mine)


def test_a_note_never_holds_credentials(tmp_path):
    for url in "http://user:secret@127.0.0.1/a.npy", "http://127.0.0.1/a.npy?signature=secret":
        Note.of(url, {}).keep("uid", "leaks"), Note.of("a.npy", {"metadata": [url]}).keep("uid", "leaks")
    assert not (tmp_path / "state").exists()


@pytest.mark.parametrize("edit", ["deleted with its row", "deleted", "dropped"])
def test_no_row_is_left_with_a_representative_whose_entry_was_edited(client, name, edit, world, monkeypatch):
    with world.everywhere():
        monkeypatch.setattr("medoid.jobs.regions.numbering._RANGE_ROWS", 100)
    weeks = Weeks(client, name)
    weeks.rows.dedup(THRESHOLD, save_as=weeks.saved)
    heads = sorted({each[1] for each in by_id(weeks.entries()).values() if not each[0]})[:20]
    if edit == "dropped":
        client.collection(weeks.saved).insert(heads[:10], kept=False, representative=heads[:10])
        client.collection(weeks.saved).insert(heads[10:], kept=False)
    else:
        client.collection(weeks.saved).delete(heads)
    if edit == "deleted with its row":
        weeks.rows.delete(heads)
    weeks.rows.dedup(update=weeks.saved)
    table = weeks.entries()
    if edit == "dropped":
        assert not any(by_id(table)[row][0] for row in heads)
        table = table.filter(~np.isin(table["$id"], heads))
    assert_covers(table, weeks.vectors, THRESHOLD, sorted(weeks.live - {*heads * (edit != "deleted")}))
    assert weeks.rows.dedup(update=weeks.saved).points == 0


def test_a_preferred_value_that_another_annotation_holds_is_read_anew(client, name):
    weeks, random = Weeks(client, name), np.random.default_rng(2)
    (quality := weeks.rows.annotate(f"{name}-quality")).insert(
        range(1500), stars=(stars := random.random(1500))
    )
    weeks.rows.dedup(THRESHOLD, with_=quality.name, prefer="stars", save_as=weeks.saved)
    before, stars[::10] = by_id(weeks.entries()), random.random(150)
    quality.insert(range(0, 1500, 10), stars=stars[::10])
    judged = by_id(weeks.rows.dedup(update=weeks.saved).to_arrow())
    assert judged.keys() == {row for row, each in before.items() if not (row % 10 and each[1] % 10)}
    (other := weeks.rows.annotate(f"{name}-other")).insert(range(1500), stars=-stars)
    for values, options in (stars, {}), (-stars, {"with_": other.name}):
        weeks.rows.dedup(update=weeks.saved, **options)
        assert_covers(table := weeks.entries(), weeks.vectors, THRESHOLD, range(1500))
        assert (values[table["representative"]] >= values).all()


def test_updates_that_change_no_entry_leave_earlier_snapshots_usable(client, name):
    weeks = Weeks(client, name)
    weeks.rows.snapshot("v1"), weeks.rows.match(OTHERS, above=0.9, save_as=weeks.saved)
    client.collection(weeks.saved).snapshot("v1")
    clean = sorted(weeks.live - weeks.matches().keys())
    for row in clean[:3]:
        weeks.rows.delete([row]), weeks.rows.match(OTHERS, update=weeks.saved)
        asked = {"with_": f"{weeks.saved}@v1", "where": "nearest is null"}
        assert weeks.rows.select(1, snapshot="v1", **asked).points == len(clean)
    weeks.write([1500])
    with pytest.raises(medoid.Conflict, match="no verdict on 1 of"):
        weeks.rows.select(1, **asked)


def test_a_column_is_followed_to_the_collection_that_now_has_its_name(client, name):
    weeks = Weeks(client, name)
    weeks.rows.annotate("quality").insert(range(1500), stars=np.arange(1500) % 7)
    weeks.rows.annotate("other").insert([0], flag=True)
    options = {"with_": "quality", "prefer": "quality.stars", "where": "quality.stars > 0"}
    weeks.rows.dedup(THRESHOLD, save_as=weeks.saved, **options)
    assert weeks.rows.dedup(THRESHOLD, update=weeks.saved, **options).points == 0
    weeks.rows.dedup(THRESHOLD, save_as="second", **options)
    weeks.rows.insert([1500], weeks.vectors[[1500]], stars=3)
    assert weeks.rows.dedup(update=weeks.saved, **options).points == 0
    weeks.rows.dedup(update="second", with_="other")
    assert list(by_id(weeks.entries("second"))) == [1500]


def test_rows_that_were_purged_and_written_again_are_matched_against_again(cluster, steward, client, name):
    weeks, other = Weeks(client, name), client.create_collection("test-set", DIM)
    other.insert(range(len(OTHERS)), OTHERS)
    whole = by_id(weeks.rows.match("test-set", above=0.9, save_as=weeks.saved).to_arrow())
    cluster.transport().call(
        "POST", "/v1/collections/test-set/deletes", message={"ids": [0, 1], "purge": True}
    )
    steward.until()
    assert len(weeks.matches()) < len(whole)
    other.insert([0, 1], OTHERS[:2])
    weeks.rows.match(update=weeks.saved)
    assert weeks.matches() == whole


@pytest.mark.parametrize(
    ("step", "was_deleted"), [("saving.Saving.write", False), ("run.commit", False), ("run.commit", True)]
)
def test_a_purge_during_an_update_leaves_nothing(
    world, cluster, steward, client, monkeypatch, step, was_deleted
):
    async def held(*args):
        reached.append(step)
        while not released:
            await asyncio.sleep(0.1)
        return await original(*args)

    crowd, reached, released = Crowd(cluster), [], []
    saved, ring = f"{crowd.name}-saved", [f"{crowd.name}-copy-{at}" for at in range(4)]
    crowd.written |= {each: [] for each in ring}
    crowd.points.insert(ring[:3], (vectors := 1 + np.eye(4, 16) / 100)[:3], score=[3, 2, 1])
    crowd.points.dedup(0.99, prefer="score", save_as=saved)
    crowd.points.insert(ring[3:], vectors[3:], score=[0])
    crowd.points.delete([crowd.names[0], *ring[:was_deleted]])
    original = pkgutil.resolve_name(target := f"medoid.coordinator.jobs.{step}")
    with world.everywhere():
        monkeypatch.setattr(target, held)
    job = crowd.points.submit_dedup(update=saved)
    eventually(lambda: reached)
    state = crowd.purge(ring[:1])
    steward.until()
    released.append(step)
    with pytest.raises(medoid.Error, match="purge"):
        job.wait()
    steward.until()
    assert state()["state"] == "done" and not crowd.left_of(ring[:1])
    told = by_id(crowd.points.dedup(update=saved).to_arrow())
    assert {row: each[1] for row, each in told.items()} == dict.fromkeys(ring[1:], ring[1])
    steward.run_until(lambda: not scan(cluster, IMPORTS))
    assert_nothing_left(cluster)


def test_a_new_row_meets_the_kept_copy_that_outranks_it_among_any_number(client, name):
    """Each week's copy was better than the last, so all were kept."""
    pages, weeks = np.random.default_rng(0).normal(size=(100, DIM)).astype("f4"), 7
    rows, saved = client.create_collection(name, DIM, partitions=2), f"{name}-saved"
    for week in range(weeks + 1):
        scores = np.full(100, 2 * week) if week < weeks else np.arange(100) % (2 * weeks)
        rows.insert(1000 * week + np.arange(100), pages, score=scores)
        rows.dedup(update=saved) if week else rows.dedup(0.99, prefer="score", save_as=saved)
    annotation = client.collection(saved)
    found = pa.concat_tables(annotation.read_rows(annotation.snapshot().name)).sort_by("$id")[100 * weeks :]
    assert found["kept"].to_pylist() == (scores > 2 * (weeks - 1)).tolist()
    named = found["representative"].to_numpy()
    assert (named % 1000 == np.arange(100)).all() and (2 * (named // 1000) >= scores).all()


def test_files_that_are_named_again_are_read_as_before(client, name, tmp_path):
    weeks = Weeks(client, name)
    for file in "test.parquet", "moved.parquet":
        pq.write_table(pa.table({"key": range(7, 107), "vector": list(OTHERS)}), file)
    cli(
        "match",
        name,
        "--against",
        "test.parquet",
        "--id-column",
        "key",
        "--above",
        0.9,
        "--save-as",
        weeks.saved,
    )
    before, update = weeks.matches(), ("match", name, "--update", weeks.saved, "--against")
    assert (
        cli_json(*update, "test.parquet")["points"]
        == weeks.rows.match("moved.parquet", update=weeks.saved).points
        == 0
    )
    shutil.rmtree(tmp_path / "state")  # as for another user
    assert "had --id-column" in refusal(*update, "test.parquet")
    assert (cli_json(*update, "test.parquet", "--id-column", "key")["points"], weeks.matches()) == (0, before)
