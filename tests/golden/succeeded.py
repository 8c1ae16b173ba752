"""A restored catalog with its successions, rows with widths, and a backup with receipts and used names.

python -m tests.golden.succeeded      records it; read 'Later releases' in docs/formats.md first
"""

import json
import tempfile
from pathlib import Path

from medoid.api.headers import ID_COLUMNS
from tests.golden import folder
from tests.support.backups import lose_catalog
from tests.support.bare_http import plain
from tests.support.cluster import Cluster

FOLDER = Path(__file__).with_name("format-4-succeeded")
ROWS = {number: {"id": number, "vector": [number + 1, 7], "note": "n" * (number + 1)} for number in range(12)}
DELETED = 3
INSERT = "POST", "collections/noted/rows?request_id=once", {"rows": list(ROWS.values())}
CREATE = "POST", "collections", {"name": "again", "dim": 2, "request_id": "first"}
BEGIN_IMPORT = "POST", "collections/arriving/imports", {"fingerprint": "two"}


def _send(cluster, *request, **headers):
    reply = plain(cluster, *request, **headers)
    assert reply.status == 200, reply.data
    return reply.json()


def main():
    FOLDER.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as home, Cluster(home) as cluster:
        cluster.up(nodes=folder.NODES).client().create_collection("noted", 2, partitions=1)
        cluster.run("catalog", "backup", earlier := Path(home, "earlier.json"))
        for _ in range(2):
            lose_catalog(cluster)
            cluster.run("catalog", "restore", earlier)

        client = cluster.client()
        _send(cluster, *INSERT)
        client.collection("noted").snapshot("whole")
        client.collection("noted").delete([DELETED])
        _send(cluster, *CREATE)
        client.drop_collection("again")
        client.create_collection("again", 2)
        client.create_collection("arriving", 2, partitions=1)
        begun = _send(cluster, *BEGIN_IMPORT, **{ID_COLUMNS: '["sample"]'})["import_id"]
        _send(cluster, "POST", f"collections/arriving/rows?import_id={begun}&part=1", {"rows": [ROWS[0]]})
        client.collection("arriving").snapshot("begun", partial=True)
        answers = {"digest": client.collection("noted").snapshot().digest, "coordinators": cluster.urls}
        cluster.run("catalog", "backup", FOLDER / "backup.json")
        folder.save(cluster, FOLDER)
    (FOLDER / "answers.json").write_text(json.dumps(answers) + "\n")


if __name__ == "__main__":
    main()
