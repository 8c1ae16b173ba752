"""Who gets in, and what each role and team may do."""

import json
import re

import pytest
import urllib3

from medoid.api.operations import ALGORITHM_HEADER
from medoid.client.transport import Transport
from medoid.errors import Forbidden, Unauthorized
from medoid.protocol.files import INVENTORY, READ
from medoid.protocol.nodes import JOIN
from tests.operations.load import DIM, answer, fill, under_load

pytestmark = pytest.mark.simulated

ROLES = ["read", "write", "admin"]
# A reader lets go of an automatic snapshot that its team took, and may send a filter in a body.
FOR_READERS = ("delete", "{snapshot}"), ("post", "{snapshot}/rows")


def new_token(cluster, team, role):
    return cluster.run("token", "create", "--team", team, "--role", role).stdout.strip()


def ask(url, method, path, token=None, **options):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    return urllib3.request(method, url + path, headers=headers, retries=False, timeout=60, **options)


def test_every_route_refuses_no_token_a_wrong_one_and_too_low_a_role(cluster):
    url = cluster.urls[0]
    tokens = {role: new_token(cluster, "everywhere", role) for role in ROLES[:2]}
    paths = ask(url, "GET", "/openapi.json").json()["paths"]
    assert len(paths) > 20
    for template, operations in paths.items():
        path = re.sub(r"{\w+}", "nothing-there", template)
        for method, operation in operations.items():
            (needed,) = operation["security"][0]["token"]
            for wrong in (None, "medoid_" + "0" * 64, cluster.token[:-1], tokens["read"].upper()):
                assert ask(url, method, path, wrong).status == 401, (method, path)
            for role, token in tokens.items():
                refused = ask(url, method, path, token).status == 403
                assert refused == (ROLES.index(role) < ROLES.index(needed)), (method, path, role)
            own_work = re.search("^/v1/jobs|/transfers/(export|{transfer})", template)
            on_snapshot = method, template.removeprefix("/v1/collections/{collection}/snapshots/")
            if method != "get" and not own_work and on_snapshot not in FOR_READERS:
                assert needed != "read", (method, path)


def test_a_read_token_exports_a_fresh_snapshot(cluster, tmp_path):
    fill(cluster.client(), "exported", rows=20).insert([-1], [[1.0] * DIM])
    reader = new_token(cluster, "readers", "read")
    assert cluster.client(reader).export("exported", tmp_path / "rows").rows == 21


def test_calls_between_processes_take_only_the_secret(cluster):
    admin = new_token(cluster, "operators", "admin")
    for url, rpc in (
        (cluster.node_url("node-0"), READ),
        (cluster.node_url("node-0"), INVENTORY),
        (cluster.urls[0], JOIN),
    ):
        assert [ask(url, "POST", rpc.path, token).status for token in (None, admin)] == [401, 401]


def test_only_the_owner_or_an_admin_changes_a_collection_or_touches_a_job(cluster):
    owner, other, reader, admin = (
        cluster.client(new_token(cluster, team, role))
        for team, role in (("a", "write"), ("b", "write"), ("a", "read"), ("c", "admin"))
    )
    owned = fill(owner, "owned", rows=200)
    for outsider in (other, reader):
        theirs = outsider.collection("owned")
        assert answer(theirs) == answer(owned)
        for change in (
            lambda c=theirs: c.insert([999], [[1.0] * DIM]),
            lambda c=theirs: c.delete([1]),
            lambda c=theirs: c.snapshot("v2"),
            lambda c=theirs: c.delete_snapshot("v1"),
            theirs.drop,
        ):
            with pytest.raises(Forbidden):
                change()
    assert owned.snapshot().rows == 200

    job = owned.select(k=3, snapshot="v1").job
    assert job not in [info.job for info in other.jobs()] and job in [info.job for info in admin.jobs()]
    assert {info.team for info in reader.jobs()} == {"a"}
    outsider = new_token(cluster, "b", "write")
    for method, path in (("DELETE", ""), ("GET", ""), ("GET", "/result")):
        assert ask(cluster.urls[0], method, f"/v1/jobs/{job}{path}", outsider).status == 403
    admin.drop_collection("owned")


def test_a_token_works_everywhere_at_once_and_nowhere_once_revoked(cluster):
    with under_load(cluster.client()):
        token = new_token(cluster, "leaving", "read")
        assert [ask(url, "GET", "/v1/collections", token).status for url in cluster.urls] == [200] * 3
        cluster.run("token", "revoke", token)
        assert [ask(url, "GET", "/v1/collections", token).status for url in cluster.urls] == [401] * 3
    with pytest.raises(Unauthorized, match="revoked"):
        cluster.client(token).collections()
    assert "revoked" in cluster.run("collection", "list", env={"MEDOID_TOKEN": token}, code=2).stderr
    assert [each["revoked"] for each in cluster.json("token", "list") if each["team"] == "leaving"] == [True]


def test_a_repeated_request_neither_makes_a_second_token_nor_revives_the_first(cluster):
    transport, asked = cluster.transport(), {"team": "twice", "role": "read", "request_id": "r1"}
    made = transport.call("POST", "/v1/tokens", message=asked)
    transport.call("DELETE", f"/v1/tokens/{made['id']}")
    assert transport.call("POST", "/v1/tokens", message=asked) == made
    assert ask(cluster.urls[0], "GET", "/v1/collections", made["token"]).status == 401


def test_no_token_is_written_anywhere(cluster):
    token = new_token(cluster, "hashed", "write")
    cluster.client(token).collections()
    assert token not in json.dumps(cluster.json("token", "list"))
    holders_of_team = 0
    for path in [*cluster.data_dir("etcd-0").rglob("*.wal"), *cluster.dir.glob("logs/*")]:
        content = path.read_bytes()
        assert token.encode() not in content and cluster.token.encode() not in content
        holders_of_team += b"hashed" in content
    assert holders_of_team


def test_the_local_secret_is_not_sent_to_a_url_from_elsewhere(cluster):
    assert "needs a token" in cluster.run("status", env={"MEDOID_URL": cluster.urls[0]}, code=2).stderr


def test_a_ping_needs_no_token_and_tells_this_release_from_earlier_ones(cluster):
    assert ALGORITHM_HEADER in Transport(cluster.urls, None).request("GET", "/ping").headers
