"""A table's library reaches just the keys that were named, and a store's faults are not the table's."""

import re
from urllib.parse import quote

import pyarrow.parquet as pq
import pytest

from medoid.client.options import open_files
from medoid.errors import BadRequest, Unavailable
from medoid.pool import Pool
from medoid.protocol.transfers import Reach
from medoid.readers import ReadOptions, confinement
from medoid.readers.source import lay_out
from medoid.readers.tables import lance
from medoid.readers.tables.objects import InPython
from medoid.rows.schema import ID
from tests.support.lake import Delta, Lance, points
from tests.support.small_s3 import CUT, small_s3


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with small_s3() as own:
        yield own
    confinement._store.cache_clear()


def ids_in(given, **options):
    return open_files(given, options).read_all()[0][ID].to_pylist()


def ids_for_nodes(url, location):
    with Pool(1) as pool:
        confined = confinement.Confinement(Reach("vision", [location], []), 1 << 30)
        shards = lay_out([url], ReadOptions(), None, pool, confined).shards
    tables = (table for shard in shards for table in shard.vectors.tables({"id": "int64"}, 100, alone=True))
    return [each for table in tables for each in table["id"].to_pylist()]


@pytest.mark.parametrize(
    ("own", "other"),
    [
        ("in/%2e%2e/t", "t"),
        ("in/.%2E/t", "t"),
        ("in/t#b", "in/t"),
        ("in/t?b", "in/t"),
        ("in/t%20a", "in/t a"),
    ],
)
def test_a_key_is_not_taken_for_a_url(bucket, own, other):
    bucket.upload(Lance("other", points(range(90, 95))).path, other)
    url = bucket.upload((table := Lance("own", points(range(5)))).path, own)
    assert ids_for_nodes(url, "s3://b/in/") == ids_in(url) == list(range(5))
    assert not [key for key in bucket.asked if key.startswith(f"{other}/")]
    options = {"endpoint": bucket.url, "allow_http": "true"}
    assert InPython(table.library.dataset(f"s3://b/{quote(own)}", storage_options=options)) == url


@pytest.mark.parametrize("scheme", ["local://", "file://", "file:", ""])
def test_a_log_in_a_bucket_names_no_file_of_this_machine(bucket, tmp_path, scheme):
    pq.write_table(points([99]), secret := tmp_path / "secret.parquet")
    table = Delta("t", points(range(5)))
    table.commit({"add": table.first_add() | {"path": f"{scheme}{secret}", "size": secret.stat().st_size}})
    with pytest.raises(BadRequest, match="cannot be its own"):
        ids_in(bucket.upload("t", "t"))


@pytest.mark.parametrize(
    ("fault", "error"), [(CUT, Unavailable), ((403, "AccessDenied"), BadRequest), ((400, "Bad"), BadRequest)]
)
def test_lances_failure_may_pass_unless_the_store_refused(bucket, fault, error):
    url = bucket.upload(Lance("t", points(range(99))).path, "t")
    bucket.intercept = lambda request: request.command == "GET" and request.key.endswith(".lance") and fault
    with pytest.raises(error):
        ids_in(url)


def test_a_damaged_fragment_in_a_bucket_is_no_outage(bucket):
    url = bucket.upload(Lance("t", points(range(99))).path, "t")
    (key,) = (key for key in bucket.objects if key.endswith(".lance"))
    bucket.objects[key] = bytes(len(bucket.objects[key]))
    with pytest.raises(BadRequest, match="table of Lance cannot be read"):
        ids_in(url)


def test_lance_is_read_on_with_new_keys(bucket, monkeypatch):
    (table := Lance("t", points(range(3000)), max_rows_per_file=1500)).delete("id % 7 = 0")
    keys, of_s3, batches_from = ["key0"], lance._of_s3, lance._Reader._batches_from
    monkeypatch.setattr(lance, "_of_s3", lambda store: of_s3(store) | {"access_key_id": keys[-1]})
    source = open_files(bucket.upload("t", "t"), {})

    def refuse_old_keys(request):
        key = re.search(r"Credential=(\w+)", request.headers["Authorization"])[1]
        return key in keys[:-1] and (400, "ExpiredToken")

    def expiring(*arguments):  # the library reads ahead, so a store could not fail at a chosen row
        for batch in batches_from(*arguments):
            yield batch
            keys.append(f"key{len(keys)}")
            raise BadRequest("ExpiredToken")

    def ids():  # a fragment at a time, since they share the keys
        return [row for at in (0, 1) for it in source.batches(at) for row in it.rows[ID].to_pylist()]

    bucket.intercept = refuse_old_keys
    keys.append("key1")
    assert ids() == table.read()["id"].to_pylist()
    monkeypatch.setattr(lance._Reader, "_batches_from", expiring)
    assert ids() == table.read()["id"].to_pylist()
    assert len(keys) > 4
