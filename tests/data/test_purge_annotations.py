"""A purge reaches the entries that name its rows, in any team's annotations and in their backups."""

import pytest
import urllib3

from medoid.errors import NotFound
from tests.support.annotating import annotated, entries
from tests.support.backups import back_up
from tests.support.cluster import team_client
from tests.support.purging import NODES, Crowd, holders, lose_catalog_without, refusal

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture(autouse=True)
def no_backup_is_left(cluster):
    yield
    cluster.up().transport().request("DELETE", "/v1/catalog/backups")


def test_a_purge_reaches_entries_representatives_and_nearest_rows(cluster, steward, tmp_path):
    crowd, other = Crowd(cluster), Crowd(cluster)
    labels, dropped = (
        annotated(cluster, crowd, "label", team_client(cluster)),
        annotated(cluster, crowd, "old"),
    )
    unique, leaks, untouched = (f"{crowd.name}-{suffix}" for suffix in ("unique", "leaks", "untouched"))
    crowd.points.dedup(0.5, save_as=unique)
    other.points.match(crowd.name, above=0, save_as=leaks)
    before = {name: entries(cluster, name) for name in (labels.name, dropped.name, unique, leaks)}
    kept = crowd.keep(2, with_=labels.name, where="label is not null")
    heads = {row["representative"] for row in before[unique].values() if not row["kept"]}
    purged = min((heads & {row["nearest"] for row in before[leaks].values()}) - set(kept.wait().ids))
    crowd.points.annotate(untouched).insert(["somebody else"], n=[1])
    spared = cluster.client().collection(untouched).snapshot("v1")
    labels.delete([purged])  # it lives on in a snapshot
    back_up(cluster, file := tmp_path / "backup.json")
    dropped.drop()
    after = {
        name: {key: row for key, row in rows.items() if purged not in (key, *row.values())}
        for name, rows in before.items()
    }

    assert crowd.points.delete([purged], purge=True, dry_run=True).purges[0].annotations == sorted(before)
    state = crowd.purge([purged])
    steward.until()
    assert (state()["state"], state()["annotations"], crowd.left_of([purged])) == (
        "done",
        sorted(before),
        set(),
    )
    assert all(entries(cluster, name) == after[name] for name in (labels.name, unique, leaks))
    assert cluster.client().collection(untouched).snapshot_info("v1") == spared
    assert not kept.wait().repeatable

    crowd.restore(file)
    assert {name: entries(cluster, name) for name in before} == after
    assert not crowd.left_of([purged])


def test_a_restore_serves_no_entry_of_an_unfinished_purge(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    table = crowd.points.dedup(0.4, save_as=(unique := f"{crowd.name}-unique")).to_arrow()
    heads = table["representative"].to_pylist()
    purged = max(heads, key=heads.count)
    back_up(cluster, file := tmp_path / "backup.json")
    crowd.purge([purged])

    crowd.restore(file)
    path = f"/v1/collections/{unique}/snapshots/{cluster.client().collection(unique).snapshot().name}/rows"
    headers = {"Authorization": f"Bearer {cluster.token}"}
    reply = urllib3.request("GET", cluster.urls[0] + path, headers=headers, timeout=60, retries=False)
    assert (reply.status, b"a purge has yet to reach" in reply.data) == (503, True)
    steward.until()
    assert len(entries(cluster, unique)) == len(heads) - heads.count(purged) < len(heads) - 6
    assert not crowd.left_of([purged])


def test_a_purge_of_entries_leaves_the_rows_and_the_kept_picks(cluster, steward):
    crowd = Crowd(cluster)
    labels = annotated(cluster, crowd, "label")
    kept, plain = (
        crowd.keep(2, with_=labels.name),
        crowd.points.submit(2, with_=labels.name, columns=["label"]),
    )
    picks = plain.wait().ids
    message = {"ids": picks, "purge": True}
    cluster.transport().call("POST", f"/v1/collections/{labels.name}/deletes", message=message)
    steward.until()
    assert (crowd.ids(), kept.wait().ids, kept.wait().repeatable) == (set(crowd.names), picks, False)
    assert not holders(cluster, [crowd.written[pick][-1] for pick in picks], NODES)
    with pytest.raises(NotFound, match="erased by a purge"):
        plain.wait()


def test_a_released_backup_does_not_bring_entries_back(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    labels = annotated(cluster, crowd, "label")
    back_up(cluster, file := tmp_path / "backup.json")
    cluster.transport().request("DELETE", "/v1/catalog/backups")
    labels.drop()
    crowd.purge(crowd.names[:1])
    steward.until()
    lose_catalog_without(cluster)
    assert labels.name in refusal(cluster, file).partition("have been purged")[0]
    cluster.run("catalog", "restore", file, "--skip-lost")


def test_an_entry_that_no_longer_names_a_row_outlives_its_purge(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    purged, other, early, late, still, again, gone = crowd.names[:7]
    marks = team_client(cluster).collection(crowd.name).annotate(f"{crowd.name}-marks")
    for epoch, heads in enumerate(
        [
            {early: purged, still: purged, again: other, gone: purged},
            {early: other, again: purged},
            {late: purged},
            {late: other},
        ]
    ):
        marks.insert(list(heads), representative=list(heads.values()))
        marks.snapshot(f"v{epoch}")
    marks.delete([gone])
    back_up(cluster, file := tmp_path / "backup.json")
    state, after = crowd.purge([purged]), {name: {"representative": other} for name in (early, late)}
    steward.until()
    assert (state()["state"], crowd.left_of([purged]), entries(cluster, marks.name)) == ("done", set(), after)
    (twin := crowd.points.annotate(f"{crowd.name}-twin")).insert([early, late], representative=other)
    assert (marks.snapshot().rows, marks.snapshot().digest) == (2, twin.snapshot().digest)

    crowd.restore(file)
    assert (crowd.left_of([purged]), entries(cluster, marks.name)) == (set(), after)


def test_a_first_purge_may_name_an_id_that_only_an_annotation_has(cluster, steward, tmp_path, monkeypatch):
    crowd = Crowd(cluster)
    (marks := crowd.points.annotate(f"{crowd.name}-marks")).insert(["no row", "nor this"], n=[1, 2])
    (file := tmp_path / "takedown.txt").write_text("no row\n")
    monkeypatch.setattr(crowd.points, "_await_purge", lambda info, _: info)  # the steward is the test's
    crowd.points.delete(file, purge=True)
    steward.until()
    assert list(entries(cluster, marks.name)) == ["nor this"]


@pytest.mark.parametrize("restored", ["before the purge", "during it", "after it"])
def test_each_backup_is_judged_by_its_own_version_of_an_entry(cluster, steward, tmp_path, restored):
    crowd = Crowd(cluster)
    purged, other, corrected, spoilt, late = crowd.names[:5]
    marks = crowd.points.annotate(f"{crowd.name}-marks")
    marks.insert([corrected, late], representative=purged)
    marks.snapshot("first")
    marks.insert([corrected, spoilt], representative=other)
    back_up(cluster, earlier := tmp_path / "earlier.json")
    marks.insert([spoilt, late], representative=[purged, other])
    back_up(cluster, later := tmp_path / "later.json")
    if restored == "before the purge":
        crowd.restore(earlier)
    state = crowd.purge([purged])
    while restored == "during it" and not state()["annotations"]:
        steward.do("purge")
    if restored == "after it":
        steward.until()
    if restored != "before the purge":
        crowd.restore(earlier)
    steward.until()
    innocent = {"representative": other}
    assert entries(cluster, marks.name) == {corrected: innocent, spoilt: innocent}
    assert not crowd.left_of([purged])
    crowd.restore(later)
    assert entries(cluster, marks.name) == {corrected: innocent, late: innocent}


@pytest.mark.parametrize("dropped", ["the annotation", "the collection"])
def test_a_purge_reaches_the_results_that_outlived_what_they_read(cluster, steward, dropped):
    crowd, other = Crowd(cluster), Crowd(cluster)
    matched = other.points.submit_match(crowd.name, above=0, save_as=(leaks := f"{crowd.name}-leaks"))
    matched.wait()
    named = other.points.submit(1, with_=leaks, columns=["nearest"])
    (purged,) = named.wait().columns["nearest"]
    erased = [matched, named, crowd.points.submit_dedup(0.5), crowd.points.submit_score([purged])]
    spared = other.points.submit(1, with_=leaks, columns=["similarity"])
    for job in *erased, spared:
        job.wait()
    cluster.client().drop_collection(leaks)
    if dropped == "the collection":
        crowd.points.drop()
    state = crowd.purge([purged])
    steward.until()
    assert (state()["state"], state()["results"], crowd.left_of([purged])) == ("done", len(erased), set())
    for job in erased:
        with pytest.raises(NotFound, match="erased by a purge"):
            cluster.client().job(job.id).wait()
    assert cluster.client().job(spared.id).wait().ids


def test_a_result_that_outlived_its_rows_keeps_no_value_of_a_purged_one(cluster, steward):
    crowd = Crowd(cluster)
    before = crowd.points.select(2, columns=["note"])
    named = {*before.ids, *(each.id for each in before.examples.members + before.examples.worst)}
    purged = min(set(crowd.names) - named)
    assert crowd.written[purged][1].decode() in [group.value for group in before.groups["note"]]
    crowd.points.drop()
    state = crowd.purge([purged])
    steward.until()
    assert (state()["state"], crowd.left_of([purged])) == ("done", set())
    after = cluster.client().job(before.job).wait()
    assert (after.ids, after.columns, after.value) == (before.ids, before.columns, before.value)


def test_a_dropped_parent_can_be_purged_by_its_owner_alone(cluster, steward, tmp_path, monkeypatch):
    owner, stranger = (team_client(cluster, team=team) for team in ("owner", "stranger"))
    (parent := owner.create_collection("gone", 2)).insert([1, 2, 3], [[1, 0], [0, 1], [1, 1]])
    stranger.collection("gone").annotate("stays").insert([1, 2, 3, 4], representative=[1, 1, 3, 4])
    back_up(cluster, backup := tmp_path / "backup.json")
    parent.drop()
    for client, name in (stranger, "gone"), (owner, "never"):
        with pytest.raises(NotFound):
            client.dropped_collection(name)
    (file := tmp_path / "takedown.txt").write_text("1\n")
    assert "(stays)" in cluster.run("delete", "gone", "--ids", file, "--purge", "--dry-run").stdout
    monkeypatch.setattr(type(parent), "_await_purge", lambda _, info, __: info)  # the steward is the test's
    owner.dropped_collection("gone").delete(file, purge=True)
    steward.until()
    assert sorted(entries(cluster, "stays")) == [3, 4]

    (taken := stranger.create_collection("gone", 2)).insert([3], [[1, 0]])
    taken.annotate("new").insert([3], n=[1])
    owner.dropped_collection("gone").delete([3], purge=True)
    steward.until()
    assert [list(entries(cluster, name)) for name in ("stays", "gone", "new")] == [[4], [3], [3]]
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", backup)
    assert [list(entries(cluster, name)) for name in ("stays", "gone")] == [[4], [2]]
