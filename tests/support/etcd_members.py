"""Writing to real etcd members, and asking each what it holds."""

import contextlib
import itertools
import shutil
from functools import partial

import psutil

from medoid.catalog import etcd
from tests.support.cluster import eventually, until

KEYS = itertools.count()


async def member_ids(store):
    """Once all three vote."""

    async def voting():
        replies = [await store.call_member(url, "maintenance/status", {}, 2) for url in store.urls]
        ready = all(reply.get("leader") and not reply.get("isLearner") for reply in replies)
        return ready and [reply["header"]["member_id"] for reply in replies]

    return await until(voting)


async def write(store, written, count):
    for key in (f"test/{next(KEYS)}" for _ in range(count)):
        await store.txn([], [etcd.put(key, b"x")])
        written.add(key)


async def assert_all_hold(store, written):
    await member_ids(store)
    for url in store.urls:
        held = await etcd.Etcd([url], store._session, wary=False).scan("test/")
        assert written <= {entry.key for entry in held}


def copy_disk(source, target):
    """As it is at one moment. A running member's database could get ahead of the copy of its log."""
    shutil.rmtree(target, ignore_errors=True)
    with contextlib.ExitStack() as paused:
        for process in filter(partial(_runs_on, source), psutil.Process().children(recursive=True)):
            process.suspend()
            paused.callback(process.resume)
            eventually(lambda process=process: process.status() == psutil.STATUS_STOPPED)
        shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.tmp"))


def _runs_on(disk, process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return f"--data-dir={disk}" in process.cmdline()
