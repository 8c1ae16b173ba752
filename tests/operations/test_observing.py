"""Metrics, logs and the API's description."""

import contextlib
import json
import logging
import re
import subprocess
import sys

import urllib3
from prometheus_client.parser import text_string_to_metric_families

from medoid.cli.launcher.logs import JsonLines
from tests.operations.load import fill
from tests.support.cluster import eventually
from tests.support.foreground import Machines


def scrape(cluster):
    reply = urllib3.request(
        "GET", f"{cluster.urls[0]}/metrics", timeout=120, headers={"Authorization": f"Bearer {cluster.token}"}
    )
    families = text_string_to_metric_families(reply.data.decode())
    return {(each.name, *each.labels.values()): each.value for family in families for each in family.samples}


def test_metrics_and_status_follow_the_cluster(cluster, steward):
    fill(cluster.client(), "watched")
    steward.do("mend")
    cluster.wait_healthy()
    for number in range(5):
        urllib3.request("GET", f"{cluster.urls[0]}/v1/jobs/job-{number}", timeout=120)
    steward.do("mend")
    before = scrape(cluster)
    assert before["medoid_healthy",] == 1 and before["medoid_processes_up", "node"] == 4
    assert before["medoid_requests_total", "GET", "/v1/jobs/{job}", "401"] == 5

    cluster.wipe("node-1", "node-2")  # the two that are left cannot hold three copies
    assert scrape(cluster)["medoid_processes_down", "node"] == 0  # since it asks none
    steward.do("mend")
    during = scrape(cluster)
    assert during["medoid_healthy",] == 0 and during["medoid_processes_down", "node"] == 2
    assert during["medoid_missing_copies",] > 0
    assert (during["medoid_safe",], during["medoid_needs_person",]) == (0, 1)
    text = cluster.run("status", code=3).stdout
    assert "node-1 (m1), node-2 (m2)" in text and "cop" in text
    cluster.up()
    steward.do("mend", "mend")
    cluster.wait_healthy()


def test_log_lines_are_json_and_carry_the_jobs_id(cluster):
    job = fill(cluster.client(), "logged").select(k=5, snapshot="v1").job
    lines = eventually(lambda: [line for line in cluster.log("coordinator") if line.get("job") == job])
    assert all({"time", "level", "process", "message"} <= set(line) for line in lines)


def test_users_text_cannot_forge_a_log_line():
    record = logging.makeLogRecord({"msg": "%s", "args": ('x"}\n{"level": "error"' + "\ud800" * 10_000,)})
    line = JsonLines("p").format(record)
    assert "\n" not in line and line.isascii() and len(json.loads(line)["message"]) == 4000


def test_a_local_log_stops_growing(tmp_path):
    program = """
import logging, pathlib, sys
from medoid.cli.launcher.logs import start_logging
start_logging("p", pathlib.Path(sys.argv[1]))
for _ in range(4000):
    logging.warning("x" * 4000)
print("last words", file=sys.stderr)
"""
    subprocess.run([sys.executable, "-c", program, tmp_path / "p.log"], check=True)
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 4.1 * 2**20
    assert (tmp_path / "p.log").read_text().endswith("last words\n")


def test_openapi_describes_every_route_and_its_references_resolve(cluster):
    reply = urllib3.request("GET", f"{cluster.urls[0]}/openapi.json", timeout=120)
    described = reply.json()
    operations = [operation for path in described["paths"].values() for operation in path.values()]
    assert all(operation["description"] for operation in operations)
    assert len({operation["operationId"] for operation in operations}) == len(operations)
    assert set(re.findall(r'"#/components/schemas/([^"]+)"', reply.data.decode())) <= set(
        described["components"]["schemas"]
    )
    waiting = described["paths"]["/v1/jobs/{job}"]["get"]["parameters"]
    assert [(each["name"], each["in"]) for each in waiting] == [
        ("job", "path"),
        ("wait", "query"),
        ("after", "query"),
    ]


def test_a_process_is_alive_without_the_others_and_ready_only_with_them(tmp_path):
    def answers(role, path):
        url = f"https://{machines.host}:{machines.ports[role, 0] + 2 * (role == 'etcd')}{path}"
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            return pool.request("GET", url).status

    with Machines(tmp_path) as machines:
        pool = urllib3.PoolManager(ca_certs=str(machines.credentials / "ca.pem"), retries=False, timeout=60)
        machines.start("node", 0, "--tls", "--compute-only")
        machines.start("coordinator", 0, "--tls")
        machines.start("etcd", 0)
        eventually(
            lambda: all(answers(role, "/alive") == 200 for role in ("node", "coordinator", "etcd")), 120
        )
        assert answers("node", "/ready") == answers("etcd", "/ready") == 503
        machines.start("etcd", 1)
        machines.start("etcd", 2)
        eventually(lambda: answers("node", "/ready") == answers("etcd", "/ready") == 200, 120)
