"""The work that may yet write a purge's IDs. The purge stays open until that has ended, and searches again.

All of it ends without its owner: a job gives up on an upload that has stopped, and an export fails once its
snapshot is gone. An import may wait for its owner for days, so it is barred from the IDs instead.
"""

from medoid.catalog.data import HEADS, SNAPSHOTS
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import JOBS, JobCatalog
from medoid.catalog.purges import Purge
from medoid.catalog.transfers import EXPORTING
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.purge.orphans import sources_reached


async def earlier_jobs(store: Etcd, purge: Purge, asked_at: float) -> list[str]:
    """Those that have IDs from elsewhere than a snapshot, so that retiring snapshots does not stop them.

    Ask before the search. Whatever a job that is not named here has written is then there to be found.
    """
    if purge.erased or purge.part_of:
        return []
    running = await JOBS.get_many(store, list(await JobCatalog(store).running()))
    earlier = [each for each in running if each.created < asked_at and each.record.info.state == "running"]
    if not earlier:
        return []
    lineage, names = await Lineage.read(store), []
    aim = lineage.aim_of(purge, asked_at)
    for each in earlier:
        # Its reason for a refusal may quote a list that it read before the purge changed that.
        has_lists = each.record.collection_uid == purge.uid and bool(each.record.attachments)
        read = list({source.through for source in sources_reached(each, aim, lineage)})
        if has_lists or len(await HEADS.get_many(store, read)) < len(read):
            names.append(f"job {each.key}")
    return names


async def stopped_exports(store: Etcd, purge: Purge, asked_at: float) -> list[str]:
    """Those that have lost a snapshot, and have yet to delete their files. Ask after the search."""
    if purge.erased or not (exports := await EXPORTING.scan(store)):
        return []
    lineage, names = await Lineage.read(store), []
    aim = lineage.aim_of(purge, asked_at)
    for each in exports:
        pinned = [pin.rpartition("/")[0] for pin in each.record.pins]
        lives = {key: lineage.by_uid.get(key.partition("/")[0]) for key in pinned}
        reached = [key for key, life in lives.items() if life and aim.reaches(life)]
        if len(await SNAPSHOTS.get_many(store, reached)) < len(reached):
            names.append(f"export {each.record.transfer}")
    return names
