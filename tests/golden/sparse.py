"""Segments with tombstones and a sparse attribute, also in a backup, in a catalog that has been restored.

python -m tests.golden.sparse      records it; read 'Later releases' in docs/formats.md first
"""

import asyncio
import json
import tempfile
from pathlib import Path

from medoid.catalog.rolls import ASK_AGAIN
from tests.golden import folder
from tests.support.backups import lose_catalog
from tests.support.cluster import Cluster

FOLDER = Path(__file__).with_name("format-4-sparse")
ROWS, RARE, DELETED, PURGED, UNSEALED = range(40), range(0, 40, 9), range(5, 15), 3, 18
BEGIN_IMPORT = {
    "method": "POST",
    "path": "/v1/collections/arriving/imports",
    "message": {"fingerprint": "two"},
}


def expected_rows(*without):
    """Of the snapshot `whole`, by ID."""
    return {
        number: {"id": number, "vector": [number + 1, 7]}
        | ({"rare": f"rare {number}"} if number in RARE else {})
        for number in ROWS
        if number not in without
    }


def _insert(cluster):
    rows = list(expected_rows().values())
    cluster.transport().call("POST", "/v1/collections/sparse/rows", message={"rows": rows})


async def _doubt(cluster, uid):
    """As the steward does when a late disk shows a purge that it cannot make again."""
    async with cluster.etcd() as store:
        await store.txn((), [ASK_AGAIN.put(uid, True)])


def main():
    FOLDER.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as home, Cluster(home) as cluster:
        client = cluster.up(nodes=folder.NODES).client()
        collection = client.create_collection("sparse", 2, partitions=2)
        _insert(cluster)
        collection.delete([PURGED], purge=True)
        digests = {"whole": collection.snapshot("whole").digest}
        collection.delete(DELETED)
        digests["thinned"] = collection.snapshot("thinned").digest
        cluster.run("catalog", "backup", earlier := Path(home, "earlier.json"))
        lose_catalog(cluster)
        cluster.run("catalog", "restore", earlier)

        client = cluster.client()
        client.create_collection("dropped", 2).drop()
        arriving = client.create_collection("arriving", 2, partitions=1)
        begun = cluster.transport().call(**BEGIN_IMPORT)["import_id"]
        part = {"message": {"rows": [{"id": 1, "vector": [1, 0]}]}, "query": {"import_id": begun, "part": 1}}
        cluster.transport().call("POST", "/v1/collections/arriving/rows", **part)
        collection = client.collection("sparse")
        job = collection.submit(3, snapshot="thinned", where="rare is not null", columns=["rare"])
        job.keep()
        answers = {"digests": digests, "import": begun, "result": json.loads(job.wait().to_json())}
        cluster.run("catalog", "backup", FOLDER / "backup.json")
        asyncio.run(_doubt(cluster, arriving.info.uid))
        collection.delete([UNSEALED], find_snapshots=False)
        folder.save(cluster, FOLDER)
    (FOLDER / "answers.json").write_text(json.dumps(answers) + "\n")


if __name__ == "__main__":
    main()
