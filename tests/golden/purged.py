"""A backup and a kept result from which a purge has taken a row, and a second purge that has just begun.

python -m tests.golden.purged      records it; read 'Later releases' in docs/formats.md first
"""

import tempfile
from pathlib import Path

from tests.golden import folder
from tests.support.cluster import Cluster
from tests.support.stepping import Stepper

FOLDER = Path(__file__).with_name("format-3-purged")
ROWS, PURGED, BEGUN = 20, 0, 1


def note(number):
    return f"the note of row {number}."


def main():
    FOLDER.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as home, Cluster(home) as cluster:
        steward = Stepper(cluster.up(nodes=folder.NODES))
        steward.take_over()
        collection, numbers = cluster.client().create_collection("mended", 2, partitions=2), range(ROWS)
        collection.insert(numbers, [[number + 1, 7] for number in numbers], note=list(map(note, numbers)))
        job = collection.submit(3, snapshot=collection.snapshot("retired").name, exclude=[PURGED, BEGUN])
        job.keep()
        cluster.run("catalog", "backup", FOLDER / "backup.json")

        def purge(number):
            message = {"ids": [number], "purge": True}
            cluster.transport().call("POST", "/v1/collections/mended/deletes", message=message)

        purge(PURGED)
        steward.until()
        (FOLDER / "result.json").write_text(cluster.client().job(job.id).wait().to_json() + "\n")
        purge(BEGUN)
        collection.snapshot("after")
        steward.hand_back()
        folder.save(cluster, FOLDER)


if __name__ == "__main__":
    main()
