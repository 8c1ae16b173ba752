"""A kept job with a long filter and a wide schema, its backup, and a purge that has just begun.

python -m tests.golden.kept      records it; read 'Later releases' in docs/formats.md first
"""

import tempfile
from pathlib import Path

from tests.golden import folder
from tests.support.cluster import Cluster

FOLDER = Path(__file__).with_name("format-2-kept")
ATTRIBUTES = {f"attribute_with_a_long_name_{number}": number for number in range(30)}
WHERE = f"note != '{'x' * 1000}'"
ROWS, SECRET = 20, "to be purged"


def main():
    FOLDER.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as home, Cluster(home) as cluster:
        collection = cluster.up(nodes=folder.NODES).client().create_collection("cited", 2)
        collection.insert(
            range(ROWS), [[number + 1, 7] for number in range(ROWS)], note="stays", **ATTRIBUTES
        )
        job = collection.submit(3, where=WHERE, exclude=[0])
        job.keep()
        (FOLDER / "result.json").write_text(job.wait().to_json() + "\n")
        cluster.run("catalog", "backup", FOLDER / "backup.json")
        collection.insert([ROWS], [[1, 1]], note=SECRET)
        collection.snapshot("retired")
        cluster.transport().call(
            "POST", "/v1/collections/cited/deletes", message={"ids": [ROWS], "purge": True}
        )
        folder.save(cluster, FOLDER)


if __name__ == "__main__":
    main()
