"""The nodes notice a table's log, even where it lies above the location that they may read."""

import pytest

import medoid
from tests.readers.saving import jsonl
from tests.support.stores import web_server, write_points

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("is_web", [False, True])
@pytest.mark.parametrize(
    ("inside", "log"), [("day=1", "_delta_log/0.json"), ("data/day=1", "metadata/1.metadata.json")]
)
def test_a_location_inside_a_table_brings_no_deleted_rows(client, name, tmp_path, is_web, inside, log):
    write_points(tmp_path / f"table/{inside}/part-0.parquet", range(10))
    with web_server(tmp_path) as server:
        url = f"{server.url if is_web else f'file://{tmp_path}'}/table/{inside}"
        client.allow_location(url, team="admin")
        assert client.import_files(name, f"{url}/*.parquet", read_by="nodes").rows == 10
        jsonl(tmp_path / f"table/{log}", {})
        with pytest.raises(medoid.BadRequest, match="deleted and outdated rows"):
            client.import_files(name, f"{url}/*.parquet", read_by="nodes")


@pytest.mark.parametrize("link", ["data/.hoodie", "_delta_log", "metadata"])
def test_a_link_in_place_of_a_log_tells_nothing_of_what_lies_outside(client, name, shared, tmp_path, link):
    write_points(file := shared / "data/rows.parquet", range(5))
    jsonl(tmp_path / "outside/1.metadata.json", {})
    (shared / link).symlink_to(tmp_path / "outside")
    assert client.import_files(name, file, read_by="nodes").rows == 5
