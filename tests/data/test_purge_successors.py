"""A purge spares whatever is of a namesake that had not been dropped when it was asked for."""

import pytest
from msgspec.structs import replace

from medoid.catalog.jobs import JOBS
from medoid.coordinator.purge.downloads import PurgeWatch
from tests.support.annotating import annotated, begin_purge, entries
from tests.support.backups import BACKUPS, back_up
from tests.support.purging import Crowd
from tests.support.quoting import fail, on_coordinator, quotes, running

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def make_again(cluster, crowd):
    crowd.points.drop()
    crowd.points = cluster.client().create_collection(crowd.name, 16, id_type="string", partitions=1)
    crowd.write(crowd.names)


def purge_the_dropped(cluster, crowd):
    begin_purge(cluster.client().dropped_collection(crowd.name), crowd.names)


@pytest.mark.parametrize("how", ["dropped", "overtaken", "by release 5"])
def test_the_results_and_entries_of_a_later_namesake_stay(cluster, steward, how):
    crowd, client = Crowd(cluster, partitions=1), cluster.client()

    def use(age):
        gone, stays = (crowd.points.annotate(f"{crowd.name}-{age}-{each}") for each in ("gone", "stays"))
        for each in gone, stays:
            each.insert(crowd.names, representative=crowd.names)
        (job := crowd.points.submit(2, with_=gone.name, columns=["representative"])).wait()
        gone.drop()

        async def forget_the_uids(data):
            record = (await JOBS.get(data.context.etcd, job.id)).record
            sources = tuple(replace(each, uid="") for each in record.sources)
            await data.context.etcd.txn((), [JOBS.put(job.id, replace(record, sources=sources))])

        if how == "by release 5":
            on_coordinator(cluster, forget_the_uids)
        return lambda: (client.job(job.id).poll().state, len(entries(cluster, stays.name)))

    old = use("old")
    if how == "overtaken":
        crowd.purge(crowd.names)
    make_again(cluster, crowd)
    new = use("new")
    if how != "overtaken":
        purge_the_dropped(cluster, crowd)
    steward.until()
    assert (old(), new()) == (("refused", 0), ("done", 200))


def test_a_match_against_an_export_goes_with_the_collection_that_was_exported(cluster, steward, tmp_path):
    people, images, client = Crowd(cluster, partitions=1), Crowd(cluster, partitions=1), cluster.client()
    client.export(people.name, tmp_path / "old")
    make_again(cluster, people)
    client.export(people.name, tmp_path / "new")

    def use(age):
        saved, imported = (f"{images.name}-{age}-{each}" for each in ("saved", "imported"))
        answer = images.points.match(tmp_path / age, above=0, save_as=saved)
        answer.write(file := tmp_path / f"{age}.parquet")
        client.import_files(imported, file, annotates=images.name)
        return lambda: (
            client.job(answer.job).poll().state,
            *(len(entries(cluster, each)) for each in (saved, imported)),
        )

    old, new = use("old"), use("new")
    for age in "new", "old":
        client.import_files(both := f"{images.name}-both", tmp_path / f"{age}.parquet", annotates=images.name)
    purge_the_dropped(cluster, people)
    steward.until()
    assert (old(), new(), entries(cluster, both)) == (("refused", 0, 0), ("done", 200, 200), {})
    people.purge(people.names)
    steward.until()
    assert new() == ("refused", 0, 0)


@pytest.mark.parametrize("kind", ["import", "export"])
def test_the_reports_of_a_later_namesakes_transfers_stay(cluster, steward, kind):
    crowd = Crowd(cluster, partitions=1)
    fail(cluster, old := running(cluster, crowd.name, kind=kind, transfer=f"old-{kind}"))
    make_again(cluster, crowd)
    fail(cluster, new := running(cluster, crowd.name, kind=kind, transfer=f"new-{kind}"))
    purge_the_dropped(cluster, crowd)
    steward.until()
    assert (quotes(cluster, old), quotes(cluster, new)) == (0, 2)


def test_a_download_of_a_later_namesake_goes_on(cluster, steward):
    make_again(cluster, crowd := Crowd(cluster, partitions=1))

    async def is_stopped(data):
        watch = PurgeWatch.of_snapshot(data, crowd.points.info.uid, "deleted")
        watch._began = 0
        return await watch._has_purged()

    purge_the_dropped(cluster, crowd)
    assert not on_coordinator(cluster, is_stopped)
    steward.until()
    assert not on_coordinator(cluster, is_stopped)


def test_a_released_backup_restores_a_later_namesake_and_not_what_was_purged(cluster, steward, tmp_path):
    crowd = Crowd(cluster, partitions=1)
    purged = annotated(cluster, crowd, "label")
    back_up(cluster, tmp_path / "of-the-dropped.json")
    make_again(cluster, crowd)
    crowd.points.annotate(spared := f"{crowd.name}-spared").insert(crowd.names, n=range(200))
    back_up(cluster, file := tmp_path / "backup.json")
    purge_the_dropped(cluster, crowd)
    cluster.transport().request("DELETE", BACKUPS)
    steward.until()
    crowd.restore(file, "--skip-lost")
    names = {each.name for each in cluster.client().collections()}
    assert (spared in names, purged.name in names, crowd.ids()) == (True, False, set(crowd.names))
