"""Format 6 as release 0.6.0 wrote it: unfinished imports, known files, an annotation and saved verdicts.

python -m tests.golden.unfinished      records it; read 'Later releases' in docs/formats.md first
"""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from tests.golden import folder
from tests.golden.inputs import vectors
from tests.release.earlier import SIXTH
from tests.support.cluster import Cluster

FOLDER = Path(__file__).with_name("format-6-unfinished")
FILE = "known.parquet"


def numbered_rows(numbers, version):
    matrix = vectors(version, len(numbers), 4, "float32").tolist()
    return {
        number: {"id": number, "vector": vector, "version": version}
        for number, vector in zip(numbers, matrix, strict=True)
    }


KNOWN = numbered_rows(range(40), 1)
"""The file's rows, which `photos` and `halted` have."""
KNOWN[39] = KNOWN[0] | {"id": 39}  # for `dedup` to find
STOPPED = numbered_rows(range(30, 50), 2)
"""A client has sent these to `halted`, and died before it could finish its import."""
SENT = numbered_rows(range(5), 3)
"""The first of two parts of an import into `arriving`, over HTTP. The backup lacks the second."""
UNSEALED = numbered_rows(range(5, 8), 4)
SCORES = {number: {"id": number, "score": number % 7 / 4} for number in range(0, 40, 2)}

_DIES_BEFORE_THE_END = """
import os, sys, medoid
from medoid.client.transport import Transport

request = Transport.request
def die_at_the_end(self, method, path, *arguments, **options):
    if path.endswith("/finish"):
        os._exit(9)
    return request(self, method, path, *arguments, **options)

Transport.request = die_at_the_end
medoid.Client().import_files("halted", sys.argv[1], read_by="client")
"""


def copy_file(parent):
    file = shutil.copy(FOLDER / FILE, parent)
    os.utime(file, (1_700_000_000,) * 2)
    return file


def as_table(rows):
    table = pa.Table.from_pylist(list(rows.values()))
    if "vector" in table.column_names:
        table = table.set_column(1, "vector", table["vector"].cast(pa.list_(pa.float32(), 4)))
    return table


def _write(rows, file):
    pq.write_table(as_table(rows), file)
    return file


def main():
    FOLDER.mkdir(exist_ok=True)
    SIXTH.build()
    _write(KNOWN, FOLDER / FILE)
    with tempfile.TemporaryDirectory() as home, Cluster(Path(home, "cluster")) as cluster:

        def old(*words):
            return subprocess.check_output([*SIXTH.command, *map(str, words)], env=cluster.env, cwd=home)

        def send(rows, part):
            query = {"import_id": begun["import_id"], "part": part}
            http.call(
                "POST", "/v1/collections/arriving/rows", message={"rows": [*rows.values()]}, query=query
            )

        old("up", "--nodes", folder.NODES, "--coordinators", 1)
        file, http = copy_file(home), cluster.transport()
        for name in "photos", "halted":
            old("import", name, file, "--partitions", 2)
            old("snapshot", "create", name, "first")
        old("import", "quality", _write(SCORES, Path(home, "scores.parquet")), "--annotates", "photos")
        old("dedup", "photos@first", "--threshold", 0.999, "--save-as", "unique", "--out", "verdicts.parquet")
        kept = json.loads(
            old("select", "photos@first", "-k", 5, "--with", "unique", "--where", "kept", "--json")
        )
        old("jobs", "keep", kept["job"])

        dying = [SIXTH.python, "-Pc", _DIES_BEFORE_THE_END, _write(STOPPED, Path(home, "stopped.parquet"))]
        assert subprocess.run(dying, env=cluster.env).returncode == 9
        http.call("POST", "/v1/collections", message={"name": "arriving", "dim": 4, "partitions": 1})
        begun = http.call("POST", "/v1/collections/arriving/imports", message={"fingerprint": "two parts"})
        send(SENT, 1)
        old("catalog", "backup", FOLDER / "backup.json")
        send(UNSEALED, 2)
        answers = {
            "file": str(file),
            "kept": kept,
            "verdicts": pq.read_table(Path(home, "verdicts.parquet")).to_pydict(),
            "digests": {
                name: cluster.client().collection(name).snapshot_info("first").digest
                for name in ("photos", "halted")
            },
        }
        folder.save(cluster, FOLDER)
    (FOLDER / "answers.json").write_text(json.dumps(answers) + "\n")


if __name__ == "__main__":
    main()
