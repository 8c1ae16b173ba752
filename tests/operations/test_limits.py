"""docs/limits.md and docs/http.md, held against a running cluster."""

import contextlib
import json
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
import urllib3

from medoid.api.jobs import ARROW
from medoid.catalog.jobs import MAX_JOBS_OF_TEAM
from tests.operations.load import DIM, fill, under_load
from tests.support.cluster import MEDOID, eventually

pytestmark = pytest.mark.simulated

DOCS = Path(__file__).parents[2] / "docs"


def post(cluster, path, message, token=None):
    headers = {"Authorization": f"Bearer {token or cluster.token}"}
    return urllib3.request("POST", f"{cluster.urls[0]}/v1/{path}", json=message, headers=headers, timeout=60)


@pytest.mark.real  # the refusals must not slow the others' work
def test_each_limit_is_refused_by_name_while_others_work(cluster):
    job, new, row = {"collection": "fixed", "k": 1}, {"name": "new", "dim": 2}, {"id": 1, "vector": [1] * DIM}
    with under_load(cluster.client()):
        cluster.client().create_collection("named", DIM, id_type="string")
        for path, message, status, named in [
            ("jobs", job | {"k": 200_001}, 413, "200,000"),
            ("jobs", job | {"where": "a" * 65_537}, 413, "65,536"),
            ("jobs", job | {"where": "not " * 40 + "a = 1"}, 413, "32"),
            ("jobs", job | {"where": " or ".join(["a = 1"] * 257)}, 413, "256"),
            ("collections", new | {"dim": 4097}, 413, "4,096"),
            ("collections", new | {"partitions": 16_385}, 400, "16,384"),
            ("collections", new | {"name": "n" * 129}, 400, "127"),
            ("collections", new | {"attributes": {f"a{i}": "int64" for i in range(257)}}, 413, "256"),
            ("collections/named/rows", {"rows": [row | {"id": "i" * 4097}]}, 400, "4,096"),
            ("collections/fixed/rows", {"rows": [row | {"text": "t" * (16 << 20)}]}, 413, "16,777,216"),
            ("collections/fixed/deletes", {"ids": [1] * 1_000_001}, 400, "1000000"),
            ("tokens", {"team": "t" * 65, "role": "read"}, 400, "63"),
        ]:
            reply = post(cluster, path, message)
            assert (reply.status, named in reply.json()["error"]) == (status, True), reply.data[:300]
        assert cluster.client().collection("fixed").snapshot().rows == 4000


def test_a_team_with_a_full_queue_waits_and_others_do_not(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    fill(cluster.client(), "c", rows=100, partitions=1).select(k=1, snapshot="v1")
    busy, calm = (
        post(cluster, "tokens", {"team": team, "role": "read"}).json()["token"] for team in ("busy", "calm")
    )
    cluster.pause("node")  # so that no job ends

    def submit(token, seed):
        return post(cluster, "jobs", {"collection": "c", "snapshot": "v1", "k": 2, "seed": seed}, token)

    assert {submit(busy, seed).status for seed in range(MAX_JOBS_OF_TEAM)} == {200}
    assert [submit(token, 1000).status for token in (busy, calm)] == [429, 200]
    assert f"busy {MAX_JOBS_OF_TEAM}, calm 1" in cluster.run("status", code=3).stdout


def test_a_team_whose_exports_stall_is_refused_more_and_others_are_not(cluster):
    wide = cluster.client().create_collection("wide", 4096, partitions=1)
    wide.insert(range(2048), np.ones((2048, 4096), "float32"))  # more than the sockets' buffers take
    wide.snapshot("v1")
    busy, calm = (
        post(cluster, "tokens", {"team": team, "role": "read"}).json()["token"] for team in ("busy", "calm")
    )
    with contextlib.ExitStack() as unread:

        def export(token):
            url = f"{cluster.urls[0]}/v1/collections/wide/snapshots/v1/rows"
            headers = {"Authorization": f"Bearer {token}", "Accept": ARROW}
            reply = urllib3.request("GET", url, headers=headers, preload_content=False, retries=False)
            unread.callback(reply.close)
            return reply.status

        assert 429 in (export(busy) for _ in range(65))
        assert export(calm) == 200
        unread.close()
        eventually(lambda: export(busy) == 200)


@pytest.mark.real  # curl is another program
@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_the_curl_example_works(cluster):
    script = re.search(r"```sh\n(.*?)```", (DOCS / "http.md").read_text(), re.DOTALL)[1]
    script = script.replace("http://127.0.0.1:PORT", cluster.urls[0]).replace(
        "medoid ", shlex.join(MEDOID) + " "
    )
    done = subprocess.run(
        ["bash", "-ec", script], env=cluster.env, capture_output=True, text=True, check=True
    )
    result = json.loads(done.stdout.splitlines()[-1])
    assert result["ids"][0] == 3 and result["value"] == pytest.approx(2 + 0.5**0.5)
