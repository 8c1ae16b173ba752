"""The operator can see which team uses what."""

import numpy as np
import pytest

from tests.support.cluster import eventually, team_client


def test_usage_adds_up_what_all_coordinators_have_seen_and_changes_are_logged(cluster):
    vision, speech = (team_client(cluster, team=team) for team in ("vision", "speech"))
    points = vision.create_collection("pictures", 8)
    points.insert(np.arange(5000), np.random.default_rng(0).normal(size=(5000, 8)).astype("float32"))
    results = [points.select(50, seed=seed) for seed in range(3)]
    speech.collection("pictures").select(5)

    # A client can see that a job has ended a moment before its coordinator does.
    eventually(lambda: sum(each.jobs for each in cluster.client().usage()) >= 4)
    used = {each["team"]: each for each in cluster.json("usage", "--since", 1)}
    assert (used["vision"]["jobs"], used["speech"]["jobs"], used["vision"]["failed_jobs"]) == (3, 1, 0)
    spent = sum(stage.cpu_seconds for result in results for stage in result.trace)
    assert used["vision"]["cpu_seconds"] == pytest.approx(spent, abs=0.02)
    assert used["vision"]["bytes_received"] > 5000 * 32 > used["speech"]["bytes_received"]
    assert [(each.team, each.jobs) for each in speech.usage()] == [("speech", 1)]
    assert "vision" in cluster.run("usage").stdout

    changes = {
        (line["message"], line.get("team"), line.get("collection")) for line in cluster.log("coordinator")
    }
    assert changes >= {
        ("POST /v1/collections", "vision", "pictures"),
        ("POST /v1/collections/pictures/rows", "vision", "pictures"),
        ("POST /v1/jobs", "speech", "pictures"),
    }
    http = cluster.transport()
    metrics = b"".join(type(http)([url], cluster.token).request("GET", "/metrics").data for url in http.urls)
    assert b'medoid_team_jobs_total{team="speech"} 1.0' in metrics
    assert b'medoid_team_requests_total{status="200",team="vision"}' in metrics
