"""An importer that gave up may still have a request under way when it is run again."""

import pytest

from medoid.api.collections import BeginImport
from medoid.catalog.data import PARTS
from tests.data.helpers import coordinator

pytestmark = pytest.mark.simulated


async def test_an_import_that_ends_while_it_is_resumed_is_begun_anew(cluster):
    request = BeginImport(fingerprint="the same files", source="files")
    handle = cluster.client().create_collection("ends-while-resumed", 2)
    first = handle.begin_import(request, None).import_id
    async with coordinator(cluster) as data:
        collection = (await data.collections.get(handle.name)).record
        scan = PARTS.scan

        async def scan_after_the_late_finish(*arguments):
            handle.finish_import(first)
            return await scan(*arguments)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(PARTS, "scan", scan_after_the_late_finish)
            again = await data.imports.begin(collection, request)
    assert [each.import_id for each in handle.imports()] == [again.import_id] != [first]
    handle.drop()
