"""Every coordinator must find the same folder in the recovery location."""

import shutil

import pytest

from medoid.coordinator.data.fencing.location import folder_of, own_folder
from medoid.errors import Unavailable
from medoid.storage.location import Location
from tests.data.helpers import coordinator


async def folder_at(cluster, path, catalog):
    async with coordinator(cluster, recovery=path and Location.at(str(path))) as data:
        return await own_folder(data.context, catalog)


async def test_only_the_chosen_folder_or_a_copy_will_do(cluster, tmp_path):
    assert await folder_at(cluster, None, "aaaaaa") is None
    chosen = await folder_at(cluster, tmp_path / "first", "aaaaaa")
    shutil.copytree(tmp_path / "first", tmp_path / "copy")
    assert (await folder_at(cluster, tmp_path / "copy", "aaaaaa")).mark == chosen.mark
    shutil.rmtree(tmp_path / "first")  # as if it were not mounted
    for other in None, tmp_path / "other", tmp_path / "first":
        with pytest.raises(Unavailable, match="first"):
            await folder_at(cluster, other, "aaaaaa")
    assert list(tmp_path.iterdir()) == [tmp_path / "copy"]


async def test_catalogs_that_share_a_location_do_not_meet(cluster, tmp_path):
    one, other = [await folder_at(cluster, tmp_path, name) for name in ("bbbbbb", "cccccc")]
    await one.files.write("purges/1", b"")
    assert await other.files.names("purges") == []
    async with coordinator(cluster, recovery=Location.at(str(tmp_path))) as data:
        assert await (await folder_of(data.context, "bbbbbb")).files.names("purges") == ["1"]
        assert await folder_of(data.context, "dddddd") is None
