"""No job reads a saved verdict for a row that its job did not judge."""

import numpy as np
import pytest

import medoid
from tests.client.helpers import cli_json, refusal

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
