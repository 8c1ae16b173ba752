"""Once a token is revoked, a request that is already under way with it changes nothing."""

import asyncio
import contextlib
import json
import secrets

import pytest
from aiohttp.test_utils import TestClient, TestServer

from medoid.api import headers
from medoid.coordinator.http.access import Access
from medoid.coordinator.http.collections import collection_routes
from medoid.coordinator.http.once import Once
from medoid.coordinator.http.routes import Router
from medoid.net.server import make_app
from tests.data.helpers import Tracked, coordinator

pytestmark = pytest.mark.simulated

CHANGES = {
    "insert": ("POST", "/rows", {"rows": [{"id": 99, "vector": [1.0] * 8}]}),
    "delete": ("POST", "/deletes", {"ids": [1]}),
    "snapshot": ("POST", "/snapshots", {"name": "late"}),
    "drop": ("DELETE", "", None),
}


@contextlib.asynccontextmanager
async def served(cluster):
    """One more coordinator's routes, in this process."""
    async with coordinator(cluster) as data:
        await data.clock.refresh()
        app = make_app(cluster.security)
        router = Router(app, Access(data.context).authorize, Once(data.context, data.clock))
        router.add(*collection_routes(data, None, None, None))
        async with TestClient(TestServer(app)) as http:
            yield data.context.etcd, http


@pytest.mark.parametrize("with_id", [False, True])
@pytest.mark.parametrize("change", CHANGES)
async def test_a_commit_that_is_held_up_past_the_revoke(cluster, change, with_id):
    points = Tracked(cluster)
    points.insert(range(5))
    points.snapshot("first")
    made = points.http.call("POST", "/v1/tokens", message={"team": "operators", "role": "admin"})
    method, path, message = CHANGES[change]
    sent = {"Authorization": f"Bearer {made['token']}", headers.COLLECTION: points.info["uid"]}
    async with served(cluster) as (store, http):
        now = (await http.get(points.path, headers=sent)).headers[headers.NOW]
        if with_id:
            sent[headers.REQUEST] = f"{now}.{secrets.token_hex(8)}"
        send, revoked = store.call, []

        async def held(path, body, *rest):
            if not revoked and "request_put" in json.dumps(body):
                revoked.append(
                    await asyncio.to_thread(points.http.call, "DELETE", f"/v1/tokens/{made['id']}")
                )
            return await send(path, body, *rest)

        store.call = held
        reply = await http.request(method, points.path + path, json=message, headers=sent)
        assert revoked and reply.status == 401
    assert [each.name for each in cluster.client().collection(points.name).snapshots()] == ["first"]
    points.check()


def test_an_admin_can_revoke_its_own_token(cluster):
    made = cluster.transport().call("POST", "/v1/tokens", message={"team": "operators", "role": "admin"})
    assert cluster.transport(made["token"]).call("DELETE", f"/v1/tokens/{made['id']}")["revoked"]
