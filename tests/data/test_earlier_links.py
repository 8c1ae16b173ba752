"""The links that release 0.7.0 made."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from medoid.catalog.data import COLLECTIONS
from tests.support.importing import column

pytestmark = pytest.mark.simulated

VECTORS = np.eye(8, dtype="f4")


async def forget_the_sets(cluster, name):
    async with cluster.etcd() as store:
        saved = (await COLLECTIONS.get(store, name)).record
        judged = replace(saved.judged, recipe=replace(saved.recipe, sets=None))
        await store.txn((), [COLLECTIONS.put(name, replace(saved, judged=judged))])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its recipe does not say what made the link")
def test_one_from_an_export_ends_at_an_update_against_other_rows(cluster, client, name, tmp_path):
    (images := client.create_collection(f"{name}-images", 8)).insert(range(8), VECTORS)
    (tests := client.create_collection(f"{name}-tests", 8)).insert(range(3), VECTORS[:3])
    client.export(tests.name, folder := tmp_path / "tests")
    images.match(folder, above=0.9, save_as=name)
    asyncio.run(forget_the_sets(cluster, name))
    images.match(VECTORS[5:], update=name)
    tests.delete([0], purge=True)
    assert column(client.collection(name), "nearest") == {5: 0, 6: 1, 7: 2}
