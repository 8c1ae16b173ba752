"""A file that its own member has defragmented is no copy of the leader's, and so stays a witness."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from medoid.keeper.disk import Disk
from medoid.keeper.upkeep import Upkeep
from medoid.net.addresses import Address

APPLIED = 0x120


@pytest.mark.parametrize("copied", [None, "before", "meanwhile", "afterwards"])
async def test_only_a_file_from_the_leader_is_in_doubt(tmp_path, copied):
    def replace_file(snapshot=None):
        if snapshot:
            (folder / f"{2:016x}-{snapshot:016x}.snap").touch()
        (folder / "new").touch()
        (folder / "db").rename(folder / f"old-{len(list(folder.iterdir()))}")  # so its number is not reused
        (folder / "new").rename(folder / "db")

    async def call_member(_, path, *__):
        if path == "maintenance/defragment":
            replace_file(APPLIED + 1 if copied == "meanwhile" else None)
            disk.unvetted_copy()  # the keeper looks at any time
        return {"errors": ["NOSPACE"], "header": {"revision": 1}, "dbSize": 1, "raftAppliedIndex": APPLIED}

    (folder := tmp_path / "member/snap").mkdir(parents=True)
    (folder / "db").touch()
    (folder / f"{2:016x}-{APPLIED - 9:016x}.snap").touch()
    disk, config = Disk(tmp_path), SimpleNamespace(address=Address("127.0.0.1", 1), quota=100)
    if copied == "before":
        replace_file(APPLIED)
    await Upkeep(config, SimpleNamespace(call_member=call_member), AsyncMock(), disk, Mock()).step()
    if copied == "afterwards":
        replace_file(APPLIED + 1)
    assert (disk.unvetted_copy() is not None) == bool(copied)
