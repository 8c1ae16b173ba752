"""What is known of a purge afterwards: its state, and that its list has been purged."""

import asyncio
from functools import partial
from unittest.mock import patch

import pyarrow as pa
import pytest

from medoid.catalog.data import COLLECTIONS
from medoid.catalog.purges import PURGED_LISTS
from medoid.coordinator.purge import service as purges
from medoid.coordinator.purge.service import Purges
from medoid.errors import BadRequest, Unavailable
from tests.data.helpers import coordinator
from tests.support.annotating import annotated
from tests.support.backups import back_up
from tests.support.purging import Crowd, scan

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def test_a_purge_is_found_by_its_collections_name_after_a_drop(cluster, steward):
    crowd = Crowd(cluster)
    state = crowd.purge(crowd.names[:1])
    crowd.points.drop()
    assert state()["state"] == "erasing"
    cluster.client().create_collection(crowd.name, 2)
    steward.until()
    assert state()["state"] == "done"


def test_a_list_that_misses_fails_afterwards_if_it_could_not_be_tried(
    cluster, steward, tmp_path, monkeypatch
):
    points = Crowd(cluster).points
    (file := tmp_path / "ids.txt").write_text("nobody\n")

    def matched(_):
        raise Unavailable

    def finish(*arguments, wait=points._await_purge):
        steward.until()
        return wait(*arguments)

    monkeypatch.setattr(points, "_matched", matched)
    monkeypatch.setattr(points, "_await_purge", finish)
    with pytest.raises(BadRequest, match="names no row"):
        points.delete(file, purge=True)


@pytest.mark.parametrize("kind", ["rows", "several requests", "entries of a dropped collection"])
def test_each_list_that_could_not_be_tried_must_name_a_row_before_it_counts_as_purged(
    cluster, steward, tmp_path, monkeypatch, kind
):
    crowd = Crowd(cluster, partitions=1)
    points, names = crowd.points, crowd.names
    if kind == "several requests":
        monkeypatch.setattr("medoid.client.collection.MAX_DELETE", 3)
    elif kind != "rows":
        annotated(cluster, crowd, "label")
        points.drop()
        points = cluster.client().dropped_collection(crowd.name)
    for file, ids in {"a": names[:2], "b": ["nobody"], "c": [names[1], "no one"]}.items():
        (tmp_path / f"{file}.txt").write_text("\n".join(ids))

    def finish(*arguments, wait=points._await_purge):
        steward.until()
        return wait(*arguments)

    def purge_untried(path):
        with patch.object(points, "_matched", side_effect=Unavailable):
            return points.delete(path, purge=True)

    monkeypatch.setattr(points, "_await_purge", finish)
    with pytest.raises(BadRequest, match=r"'nobody' names no row.*the other lists name have been purged"):
        purge_untried(tmp_path)
    for path in tmp_path, tmp_path / "b.txt":
        for purge in purge_untried, partial(points.delete, purge=True):
            with pytest.raises(BadRequest, match="begins with 'nobody' names no row"):
                purge(path)
    (tmp_path / "b.txt").unlink()
    assert not any(each.matched for each in points.delete(tmp_path, purge=True).purges)
    assert not any(each.matched for each in purge_untried(tmp_path).purges)


@pytest.mark.parametrize("were_together", [True, False])
def test_a_folder_of_purged_lists_may_gain_one_that_names_a_row(
    cluster, steward, tmp_path, monkeypatch, were_together
):
    crowd = Crowd(cluster)
    for file, name in zip(("march", "april", "may"), [*crowd.names[:2], "nobody"], strict=True):
        (tmp_path / f"{file}.txt").write_text(name + "\n")
    for names in [crowd.names[:2]] if were_together else [crowd.names[:1], crowd.names[1:2]]:
        crowd.purge(names)
    steward.until()
    with pytest.raises(BadRequest, match="names no row"):
        crowd.points.delete(tmp_path, purge=True)
    (tmp_path / "may.txt").write_text(crowd.names[2] + "\n")
    monkeypatch.setattr(crowd.points, "_await_purge", lambda info, _: info)
    crowd.points.delete(tmp_path, purge=True)
    steward.until()
    assert crowd.ids() == set(crowd.names[3:])


def test_only_a_teams_latest_lists_are_remembered(cluster, monkeypatch):
    (stored,) = scan(cluster, COLLECTIONS, Crowd(cluster).name)
    monkeypatch.setattr(purges, "_REMEMBERED", 2)

    async def remembered():
        async with coordinator(cluster) as data:
            for name in "abac":
                await data.context.etcd.txn(
                    (), await Purges(data).remembering(stored.record, pa.array([name]))
                )
            return [name for name in "abc" if await Purges(data).is_repeat(stored.record, pa.array([name]))]

    assert (asyncio.run(remembered()), len(scan(cluster, PURGED_LISTS))) == (["a", "c"], 2)


def test_a_repeat_is_known_after_a_restore(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    back_up(cluster, file := tmp_path / "backup.json")
    crowd.purge(crowd.names[:2])
    crowd.restore(file)
    lists = crowd.names[1::-1], crowd.names[2:4]
    assert [crowd.points.delete(ids, purge=True, dry_run=True).never_purged for ids in lists] == [False, True]
    steward.until()
