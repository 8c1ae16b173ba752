"""All that medoid writes or serves is read back, as rows and as a list of IDs."""

import datetime

import numpy as np
import pytest

import medoid
from medoid.api.jobs import ARROW
from medoid.readers import open_source, read_ids
from medoid.rows.schema import ID, VECTOR

pytestmark = pytest.mark.simulated

X = np.random.default_rng(0).normal(size=(6, 5)).astype("f4")
COLUMNS = {
    "code": ["1.50", "007", "true", "2024-01-31", "=1", "NA"],
    "score": [0.5, np.inf, -np.inf, None, 2.0, 1e300],
    "day": [datetime.date(2024, 1, 31)] * 6,
}
ID_LISTS = {"int64": [5, -3, 2**62, 7, 8, 9], "string": ["5", "-a", "b c", 'd"', "1.50", "é"]}


@pytest.mark.parametrize("id_type", ID_LISTS)
def test_downloads_and_written_files_are_read(cluster, client, name, tmp_path, id_type):
    ids, collection = ID_LISTS[id_type], client.create_collection(name, 5, id_type=id_type, partitions=2)
    collection.insert(ids, X, **COLUMNS)
    collection.snapshot("v1")
    result = collection.select(6, snapshot="v1", columns=[*COLUMNS, "vector"])
    snapshot, job = f"/v1/collections/{name}/snapshots/v1", f"/v1/jobs/{result.job}"
    routes = {
        "rows.arrows": f"{snapshot}/rows",
        "rows.jsonl": f"{snapshot}/rows",
        "rows.parquet": f"{snapshot}/export",
        "picks.arrows": f"{job}/result",
        "picks.json": f"{job}/result",
        "assignments.arrows": f"{job}/assignments",
        "assignments.jsonl": f"{job}/assignments",
    }
    for file, route in routes.items():
        accept = ARROW if file.endswith("arrows") else "*/*"
        data = cluster.transport().request("GET", route, headers={"Accept": accept}).data
        assert accept != ARROW or data.endswith(b"\xff\xff\xff\xff\0\0\0\0")
        (tmp_path / file).write_bytes(data)
    for ending in "parquet", "csv", "jsonl":
        result.write(tmp_path / f"picks.{ending}")
    result.write(tmp_path / "ids.txt")

    for path in sorted(tmp_path.glob("*.*")):
        found = read_ids(path, id_type, None, collection.refresh().schema.attributes)
        assert sorted(found.to_pylist()) == sorted(ids), path.name
        if path.stem in ("rows", "picks"):
            rows = open_source(path).read_all()[0].to_pylist()
            rows = [next(row for row in rows if row[ID] == each) for each in ids]
            assert [row[VECTOR] for row in rows] == X.tolist(), path.name
            for column in "code", "score":
                column_in_file = f"columns.{column}" if path.name == "picks.json" else column
                assert [row[column_in_file] for row in rows] == COLUMNS[column], path.name
    assert medoid.Points.read(tmp_path / "rows.arrows").select(6).ids == result.ids
