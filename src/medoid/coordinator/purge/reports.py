"""A purge's way to the reports of transfers, whose bad rows and errors may quote the rows."""

import math

from medoid.catalog import etcd
from medoid.catalog.data import BLOBS
from medoid.catalog.purges import Purge
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import HUSHED, RUNNING, TRANSFERS, Transfer, report_blob
from medoid.coordinator.data.lineage import Lineage


async def erase_reports(store: etcd.Etcd, purge: Stored[Purge]) -> None:
    """A running transfer is marked too, or its driver would write them again from memory."""
    if not (transfers := await TRANSFERS.scan(store)):
        return
    lineage, ops = await Lineage.read(store), []
    for each in (each for each in transfers if _may_quote(each, purge, lineage)):
        ops.append(etcd.only_if([RUNNING.exists(each.key)], [HUSHED.put(each.key, True)]))
        ops.append(BLOBS.delete(report_blob(each.record.collection, each.key)))
    await store.in_batches(ops)


def _may_quote(stored: Stored[Transfer], purge: Stored[Purge], lineage: Lineage) -> bool:
    transfer, aim = stored.record, lineage.aim_of(purge.record, purge.created)
    if transfer.kind == "import":
        if stored.created > purge.created:  # its rows are new ones
            return False
        ended = math.inf if transfer.state == "running" else stored.revision
        target = lineage.at(transfer.collection, stored.created, or_by=ended)  # it may have made that
        if aim.takes(transfer.collection, target.uid if target else "", transfer.team):
            return True
    names = transfer.collection, *(each.partition("@")[0] for each in transfer.annotations)
    lives = (lineage.at(name, stored.created) for name in names)
    return any(life and aim.reaches(life) for life in lives)
