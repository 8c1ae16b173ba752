"""What the recorded sparse collection must hold, however it was opened."""

import json

from tests.golden import sparse
from tests.support.stored import holds, rows

ANSWERS = json.loads((sparse.FOLDER / "answers.json").read_text())


def assert_whole(cluster, *deleted_since):
    collection = cluster.client().collection("sparse")
    for name, digest in ANSWERS["digests"].items():
        assert collection.snapshot_info(name).digest == digest
    gone = (sparse.PURGED, *sparse.DELETED)
    assert rows(cluster, "sparse", "whole") == sparse.expected_rows(sparse.PURGED)
    assert rows(cluster, "sparse", "thinned") == sparse.expected_rows(*gone)
    assert rows(cluster, "sparse") == sparse.expected_rows(*gone, *deleted_since)
    recorded = ANSWERS["result"]
    assert holds(json.loads(cluster.client().job(recorded["job"]).wait().to_json()), recorded)
    again = collection.score(recorded["ids"], snapshot="thinned", where="rare is not null", recompute=True)
    assert (again.value, again.points) == (recorded["value"], recorded["points"])
