"""The nodes, the client and `insert` store the same values of what users and writers have stated."""

import pytest

import medoid
from tests.readers.saving import IDS, TOKENS, parquet, shards, with_classes

pytestmark = pytest.mark.usefixtures("in_shared_folder")


@pytest.fixture
def in_shared_folder(shared, monkeypatch):
    monkeypatch.chdir(shared)


def ids_where(client, name, condition):
    return sorted(client.collection(name).select(12, where=condition).ids)


@pytest.mark.parametrize("read_by", ["nodes", "client"])
def test_types_reach_whoever_reads(client, name, shared, read_by):
    shards("v=1.5/a.parquet", "v=1.50/a.parquet")
    with pytest.raises(medoid.BadRequest, match="--types v=string"):
        client.import_files(name, shared, read_by=read_by)
    client.import_files(name, shared, read_by=read_by, types={"v": "string"})
    assert ids_where(client, name, "v = '1.50'") == IDS[6:]


@pytest.mark.simulated
@pytest.mark.parametrize("read_by", ["nodes", "client"])
def test_an_empty_first_shard_hides_no_doubt(client, name, shared, read_by, caplog):
    parquet("part-0.parquet", id=[], emb=[])
    parquet("part-1.parquet", id=IDS, emb=TOKENS)
    client.import_files(name, shared, read_by=read_by)
    assert "part-1.parquet: its vectors are integers" in caplog.text


def test_a_table_is_inserted_as_its_file_is_imported(client, name, shared, caplog):
    rows = with_classes([1, 0, -1])
    client.import_files(name, shared / "a.parquet", read_by="nodes")
    more = rows.set_column(0, "id", [range(12)]).append_column("tags", [[["a"]] * 12])
    assert client.collection(name).insert(more) == 12 and "'tags'" in caplog.text
    assert ids_where(client, name, "label = 'bag'") == [0, 3, 6, 9, *IDS[::3]]
    with pytest.raises(medoid.BadRequest, match="'label' holds list"):
        client.collection(name).insert(more.drop_columns("label").rename_columns({"tags": "label"}))
