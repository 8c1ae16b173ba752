"""Backing up a local cluster's catalog, and losing it."""

import asyncio

from medoid.catalog.after_restore import AFTER_RESTORE
from medoid.catalog.backups import RESTORE, Progress, decode, write_collection
from medoid.catalog.data import BLOBS

BACKUPS = "/v1/catalog/backups"


def lose_catalog(cluster):
    cluster.down()
    cluster.wipe("etcd")
    cluster.up()
    assert cluster.client().collections() == []


def backups_held(cluster):
    async def read():
        async with cluster.etcd() as store:
            return {stored.key.removeprefix("holds/") for stored in await BLOBS.scan(store, "holds/")}

    return asyncio.run(read())


def back_up(cluster, file, *options, code=0):
    cluster.run("catalog", "backup", file, *options, code=code)
    return decode(file.read_bytes()).id


def ask_for_backup(cluster, keep=2):
    transport = cluster.transport()
    del transport.urls[1:]  # a copy of a slow request, sent to another coordinator, may make a backup too
    return transport.call("POST", BACKUPS, message={"keep": keep})["record"]["backup"]["id"]


def restore_as_release_3_did(cluster, file, meanwhile):
    """It let others write in the middle. Returns the empty catalog's name, which their files bear."""
    backup, stand_in = decode(file.read_bytes()), cluster.transport().call("GET", BACKUPS)["catalog"]

    async def restore_all_but_the_name():
        async with cluster.etcd() as store:
            await write_collection(store, *backup.collections, RESTORE.absent(""))
            await asyncio.to_thread(meanwhile)
            await store.txn((), [RESTORE.put("", Progress(backup.id))])

    asyncio.run(restore_all_but_the_name())
    cluster.run("catalog", "restore", file)
    return stand_in


def end_the_window(cluster):
    """The request window that follows a restore."""

    async def revoke():
        async with cluster.etcd() as store:
            entry = await store.get(AFTER_RESTORE.prefix)
            lease = await store.call("kv/lease/timetolive", {"ID": str(entry.lease)})
            assert int(lease["grantedTTL"]) == 3600
            await store.call("kv/lease/revoke", {"ID": str(entry.lease)})

    asyncio.run(revoke())
