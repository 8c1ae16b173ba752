"""A long list is never whole in a coordinator's memory."""

import json

import pytest

from medoid.coordinator.http.long_lists import list_body


@pytest.mark.parametrize("items", [[], [1], [{"a": "]"}, None]])
def test_a_short_list_is_one_body(items):
    assert json.loads(list_body(items)) == items


async def test_a_long_list_comes_in_small_pieces():
    items = [{"schema": "x" * 70_000}] * 100
    pieces = [piece async for piece in list_body(items)]
    assert max(map(len, pieces)) < 400_000
    assert json.loads(b"".join(pieces)) == items


def test_the_snapshots_of_a_wide_collection_are_streamed(cluster):
    http, path = cluster.transport(), "/v1/collections/many-wide/snapshots"
    attributes = {f"{number:03}".ljust(256, "x"): "int64" for number in range(256)}
    http.call("POST", "/v1/collections", message={"name": "many-wide", "dim": 2, "attributes": attributes})
    taken = [http.call("POST", path, message={"name": f"v{number}"}) for number in range(10)]
    reply = http.request("GET", path)
    assert reply.headers["Transfer-Encoding"] == "chunked"
    assert json.loads(bytes(reply.data)) == taken
