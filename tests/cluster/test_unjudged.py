"""No job reads a saved verdict for a row that its job did not judge."""

import numpy as np
import pytest

import medoid
from tests.client.helpers import cli_json, refusal
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated

VECTORS = np.random.default_rng(0).normal(size=(300, 16))


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def write(rows, ids, month):
    rows.insert(ids, VECTORS[ids], month=[month] * len(ids))


@pytest.fixture
def rows(client, name):
    """It splits its partitions when the second month comes."""
    rows = client.create_collection(name, 16, partitions=2, split_at=100)
    write(rows, list(range(100)), "january")
    return rows


def test_new_and_replaced_rows_are_counted_and_deleted_ones_are_not(rows, name, client, tmp_path):
    unique, judged = f"{name}-unique", rows.snapshot("judged").name
    rows.dedup(0.99, save_as=unique)
    rows.delete([0, 1])
    assert rows.select(3, with_=unique, where="kept").points == 98
    write(rows, [2, 3, *range(100, 250)], "february")
    refused = pytest.raises(medoid.Conflict, match=f"'{unique}' has no verdict on 152 of the rows")
    for asked in (
        {"where": "kept"},
        {"where": "kept or month = 'january'"},
        {"where": "not (month = 'february' and kept)"},
        {"weight": "similarity"},
        {"balance": "kept"},
        {"columns": ["kept"]},
        {"candidates": "kept"},
        {"where": "month = 'january'", "given_where": "kept"},
    ):
        with refused:
            rows.select(3, with_=unique, **asked)
    with refused:
        rows.dedup(0.9, with_=unique, prefer="similarity")
    with refused:
        client.export(name, tmp_path / "out", with_=unique, where="kept")
    assert not (tmp_path / "out").exists()

    assert rows.select(3, with_=unique).points == 248
    assert rows.select(3, with_=unique, where="kept", snapshot=judged).points == 100
    assert rows.select(3, with_=unique, where=["kept", f"{name}.month = 'january'"]).points == 96
    assert rows.select(3, with_=unique, where="kept", allow_unjudged=True).points == 98
    assert client.export(name, tmp_path / "out", with_=unique, where="kept", allow_unjudged=True).rows == 98
    assert rows.describe(with_=unique).rows == 248


def test_an_old_match_lets_no_new_leak_through(rows, name):
    leaks = f"{name}-leaks"
    rows.match(VECTORS[[0, 100]], above=0.99, save_as=leaks)
    write(rows, [100], "february")
    asked = "select", name, "-k", 1, "--with", leaks, "--where", "nearest is null"
    assert "no verdict on 1 of the rows" in refusal(*asked)
    assert cli_json(*asked, "--allow-unjudged")["points"] == 100


def test_an_earlier_snapshot_may_have_rows_that_were_gone_when_the_job_ran(rows, name):
    unique, earlier = f"{name}-unique", rows.snapshot("earlier").name
    write(rows, [100], "february")
    rows.dedup(0.99, save_as=f"{unique}-too")
    assert rows.select(3, with_=f"{unique}-too", where="kept", snapshot=earlier).points == 100
    rows.delete([0])
    write(rows, [1], "february")
    rows.dedup(0.99, save_as=unique)
    with pytest.raises(medoid.Conflict, match="no verdict on 2 of the rows"):
        rows.select(3, with_=unique, where="kept", snapshot=earlier)


def test_last_months_picks_can_be_given_or_avoided(rows, name):
    january = f"{name}-january"
    picks = rows.select(5, save_as=january).ids
    write(rows, list(range(100, 200)), "february")
    assert rows.select(5, with_=january, given_where="kept").ids == rows.select(5, given=picks).ids
    assert set(rows.select(5, with_=january, avoid="kept", avoid_threshold=0.9).ids).isdisjoint(picks)
    with pytest.raises(medoid.Conflict, match="no verdict on 100 of the rows"):
        rows.select(5, with_=january, where="not kept")


def test_so_it_may_if_their_deletes_are_in_later_files(client, name, tmp_path):
    write_points(tmp_path / "all.parquet", range(3000), dim=64)
    write_points(tmp_path / "some.parquet", range(5), dim=64, seed=1)
    client.import_files(name, tmp_path / "all.parquet")
    earlier = (rows := client.collection(name)).snapshot("earlier").name
    client.import_files(name, tmp_path / "some.parquet")
    rows.delete([5, 6])
    rows.dedup(0.99, save_as=(unique := f"{name}-unique"))
    with pytest.raises(medoid.Conflict, match="no verdict on 7 of the rows"):
        rows.select(3, with_=unique, where="kept", snapshot=earlier)


@pytest.mark.parametrize("rule", ["similarity > 0.5", "not kept", "kept or similarity > 0.5", "kept is null"])
def test_only_the_picks_are_known_among_later_rows(rows, name, rule):
    rows.select(5, save_as=(january := f"{name}-january"))
    write(rows, list(range(100, 200)), "february")
    for asked in {"given_where": rule}, {"avoid": rule, "avoid_threshold": 0.99}:
        with pytest.raises(medoid.Conflict, match="no verdict on 100 of the rows"):
            rows.select(5, with_=january, **asked)
    for allowed in (
        "kept is true",
        "kept = true and month = 'january'",
        f"\"{january}\".kept or month = 'may'",
    ):
        assert len(rows.select(5, with_=january, given_where=allowed).ids) == 5


def test_a_finished_job_is_refused_such_columns_too(rows, name, cluster, tmp_path):
    rows.dedup(0.99, save_as=(unique := f"{name}-unique"))
    write(rows, list(range(100)), "february")

    def columns_of(code, **options):
        (job := rows.submit(3, with_=unique, **options)).wait()
        cluster.run("jobs", "result", job.id, "--columns", "month")
        return cluster.run("jobs", "result", job.id, "--columns", "kept", code=code).stderr

    assert "no verdict on 100 of the rows" in columns_of(2)
    columns_of(0, allow_unjudged=True)
