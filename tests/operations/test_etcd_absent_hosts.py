"""A host in `--members` that is gone keeps no other from its seat."""

import shutil

import pytest

from tests.support.cluster import until
from tests.support.etcd_members import member_ids
from tests.support.foreground import Machines


async def comes_to_vote(machines, store, i):
    """False once its keeper has said twice that it waits, which no member with a way in does."""

    async def outcome():
        if machines.log("etcd", i).count("waiting for a running catalog") >= 2:
            return "waits"
        url = f"https://{machines.address('etcd', i)}"
        status = await store.call_member(url, "maintenance/status", {}, 2)
        return status.get("leader") and not status.get("isLearner") and "votes"

    return await until(outcome) == "votes"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/dead-spare-blocks-restore.md")
async def test_a_lost_catalog_is_founded_anew_while_a_spare_is_down(tmp_path):
    with Machines(tmp_path) as machines:
        machines.members = [0, 1, 2, 3]
        for i in range(3):
            machines.start("etcd", i)
        async with machines.etcd() as store:
            assert await comes_to_vote(machines, store, 0)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/moved-members-strand-the-third.md"
)
async def test_a_member_with_an_empty_disk_rejoins_after_both_others_have_moved(tmp_path):
    with Machines(tmp_path, count=5) as machines:
        for i in range(3):
            machines.start("etcd", i)
        async with machines.etcd() as store:
            await member_ids(store)
            for old, new in (0, 3), (1, 4):
                machines.kill("etcd", old)
                machines.members[old] = new
                machines.start("etcd", new, "--replaces", machines.address("etcd", old))
                store.urls[old] = f"https://{machines.address('etcd', new)}"
                await member_ids(store)
            machines.kill("etcd", 2)
            shutil.rmtree(machines.data_dir("etcd", 2))
            (tmp_path / "etcd-2.log").unlink()
            machines.members = [0, 1, 2]  # as it was started
            machines.start("etcd", 2)
            assert await comes_to_vote(machines, store, 2)
