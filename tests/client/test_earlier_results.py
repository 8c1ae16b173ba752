"""The file of an earlier result, as an input."""

import pytest

from tests.client.helpers import cli, cli_json, refusal
from tests.support.stores import web_server, write_points


@pytest.fixture
def rows(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_points(tmp_path / "rows.parquet", range(100))
    cli("select", "--from", "rows.parquet", "-k", 5, "--out", "picks.parquet")
    return "select", "--from", "rows.parquet"


@pytest.mark.parametrize("option", ["--out", "--assignments"])
def test_a_refresh_does_not_write_over_it(rows, tmp_path, option):
    before = (tmp_path / "picks.parquet").read_bytes()
    assert "also an input" in refusal(*rows, "--refresh", "picks.parquet", option, "./picks.parquet")
    assert (tmp_path / "picks.parquet").read_bytes() == before


def test_it_may_be_at_a_url(rows, tmp_path):
    with web_server(tmp_path) as server:
        url = server.url
        remote, local = (
            cli_json(*rows, "--refresh", each) for each in (f"{url}/picks.parquet", "picks.parquet")
        )
        cli("report", f"{url}/picks.parquet", "--out", "report.html")
    assert (remote["ids"], remote["refreshed"]) == (local["ids"], local["refreshed"])
    assert "<html" in (tmp_path / "report.html").read_text()
