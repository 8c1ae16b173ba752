"""The work that may yet write a purge's IDs. The purge stays open until that has ended, and searches again.

All of it ends without its owner: a job gives up on an upload that has stopped, an export fails once its
snapshot is gone, and the steward deletes the files of one that had stopped.
An import may wait for its owner for days, so it is barred from the IDs instead.
"""

from msgspec.structs import replace

from medoid.catalog.data import HEADS, SNAPSHOTS
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import JOBS, JobCatalog
from medoid.catalog.purges import Purge
from medoid.catalog.transfers import EXPORTING
from medoid.catalog.unfinished_exports import UNFINISHED_EXPORTS, UnfinishedExport
from medoid.coordinator.data.lineage import Aim, Lineage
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
    if purge.erased:
        return []
    running = await EXPORTING.scan(store)  # first, since one notes its folder before it ends
    begun = await UNFINISHED_EXPORTS.scan(store)
    if not (running or begun):
        return []
    lineage, names = await Lineage.read(store), set[str]()
    aim = lineage.aim_of(purge, asked_at)
    for each in running:
        pinned = [pin.rpartition("/")[0] for pin in each.record.pins]
        lives = {key: lineage.by_uid.get(key.partition("/")[0]) for key in pinned}
        reached = [key for key, life in lives.items() if life and aim.reaches(life)]
        if len(await SNAPSHOTS.get_many(store, reached)) < len(reached):
            names.add(each.record.transfer)
    for stored in begun:
        if purge.info.collection not in (export := stored.record).purged_in:
            if not await _may_have_rows(store, export, aim, lineage):
                continue
            marked = replace(export, purged_in=[*export.purged_in, purge.info.collection])
            outcome = await store.txn(
                [UNFINISHED_EXPORTS.unchanged(stored)], [UNFINISHED_EXPORTS.put(stored.key, marked)]
            )
            if export.is_stuck and outcome.succeeded:
                continue
        elif export.is_stuck:
            continue
        names.add(export.info.transfer)
    return [f"export {name}" for name in sorted(names)]


async def _may_have_rows(store: Etcd, export: UnfinishedExport, aim: Aim, lineage: Lineage) -> bool:
    """Only a snapshot that is still there shows that it lacks them."""
    for each in export.read:
        life = lineage.by_uid.get(each.uid)
        if any(aim.takes(its.name, its.uid, its.owner) for its in each.kin) or (life and aim.reaches(life)):
            left = await SNAPSHOTS.scan(store, each.uid + "/")
            if all(it.record.digest != each.digest for it in left):
                return True
    return False
