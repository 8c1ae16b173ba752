"""A result names all that it read, and its files keep what their columns were written as."""

import numpy as np
import pytest

import medoid
from tests.client.helpers import cli, cli_json, write_parquet

pytestmark = pytest.mark.simulated

X = np.random.default_rng(0).normal(size=(40, 16)).astype(np.float32)


def test_a_report_names_its_annotations(client, name, tmp_path):
    (images := client.create_collection(name, 16)).insert(range(40), X)
    images.annotate("crowd").insert(range(40), label=np.arange(40) % 2)
    page = tmp_path / "page.html"
    result = cli_json("select", name, "-k", 3, "--with", "crowd", "--where", "label = 1", "--report", page)
    (read,) = result["reads"]
    assert f"crowd@{read['snapshot']}, digest {read['digest']}" in page.read_text()


def test_a_match_in_process_has_the_digest_that_a_cluster_gives(client, name):
    (images := client.create_collection(name, 16)).insert(range(40), X)
    one, other = (medoid.match(X, against, top=2).against_digest for against in (X[:8], X[8:16]))
    assert other != one == images.match(X[:8], top=2).against_digest


def test_saved_picks_pass_the_filter_that_chose_them(client, name, tmp_path):
    rows = write_parquet(tmp_path / "rows.parquet", X, score=np.float32([0.7, 0.9, 0.1, 0.7] * 10))
    client.import_files(name, rows)
    where, columns, out = "score >= 0.7", ["score", "vector"], tmp_path / "picks.parquet"

    def passing():
        return medoid.Points.read(out).select(1, where=where).points

    for source in medoid.Points.read(rows), client.collection(name):
        for asked in columns, columns[::-1]:  # the second only scores the first's picks again
            (result := source.select(12, where=where, columns=asked)).write(out)
            assert passing() == 12
    cli("jobs", "result", result.job, "--columns", "score,vector", "--out", out)
    assert passing() == 12


def test_a_job_records_the_filter_of_its_given_rows(client, name, tmp_path):
    (images := client.create_collection(name, 16)).insert(range(40), X)
    points, page = medoid.Points(X), tmp_path / "page.html"
    # The later ones are answered from the first.
    for given in "id between 0 and 4", f"id in ({', '.join(map(str, range(-900, 5)))})":
        result = cli_json("select", name, "-k", 3, "--given-where", given, "--report", page)
        assert result["given_where"] == points.select(3, given_where=given).given_where == given
        assert given in cli("jobs", "show", result["job"]).out and given in page.read_text()
    assert images.select(3, given=range(5)).given_where is None
    assert points.select(3, given=range(5), columns=["vector"]).given_where is None
