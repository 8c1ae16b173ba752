"""Requests that are wrong below the level of their messages. None may get a 500, or log a traceback."""

import asyncio
import contextlib
import gzip
import re
import socket

import aiohttp
import msgspec
import pytest
import urllib3

from medoid.api import headers
from medoid.coordinator.jobs.service import PROGRESS
from medoid.net.server import PING
from medoid.protocol.files import REMOVE
from medoid.protocol.nodes import JOIN
from medoid.protocol.tasks import LINE
from tests.operations.load import fill

HEADERS = [
    *(headers.COLLECTION, headers.REQUEST, headers.NOW),
    *("Accept", "Accept-Encoding", "Authorization", "Connection", "Content-Encoding", "Content-Type"),
    *("Cookie", "Expect", "Forwarded", "Host", "Range", "Transfer-Encoding", "Upgrade", "User-Agent"),
]
VALUES = [b"\xff\xfe", b"a/b; charset=\xff", b"\xed\xa0\x80", "é".encode(), b"", b'[;="(', b"a/b; c*=x''%ff"]
IN_URLS = [b"%ff", b"%ed%a0%80", b"%00", b"%", b"\xff", b"%c3", b"{", b"%0a"]
BODIES = {
    "/v1/jobs": b'{"collection": "c", "snapshot": "v1", "k": 1}',
    "/v1/collections/{collection}/rows": b'{"rows": []}',
    "/v1/collections/{collection}/deletes": b'{"ids": [-1]}',
}
NOT_MESSAGES = [b"", b"\xc1" * 9, b"\x91" * 100_000, b"\xa2\xff\xfe", msgspec.msgpack.encode([{"type": 1}])]


@pytest.fixture(scope="module")
def served(start_shared_cluster):
    cluster = start_shared_cluster(nodes=3, coordinators=1)
    return cluster, fill(cluster.client(), "c", rows=50, partitions=1).select(k=1).job


@pytest.fixture
def cluster(served):
    def tracebacks():
        logs = (cluster.home.log_file(slot.name).read_text(errors="replace") for slot in cluster.layout.slots)
        return {line for log in logs for line in log.splitlines() if "Traceback" in line}

    cluster, _ = served
    before = tracebacks()
    yield cluster
    assert cluster.client().collection("c").select(k=2, recompute=True).ids
    assert not {line[-300:] for line in tracebacks() - before}


@pytest.fixture
def routes(served):
    """Each route's method, a target that exists and a body. It leaves out those that would remove it."""
    cluster, job = served
    names = {"collection": "c", "snapshot": "v1", "job": job}
    paths = urllib3.request("GET", f"{cluster.urls[0]}/openapi.json", timeout=120).json()["paths"]
    return [
        (
            method.upper(),
            re.sub(r"{(\w+)}", lambda part: names.get(part[1], "x"), path),
            BODIES.get(path, b""),
        )
        for path, methods in {**paths, "/ping": ["get"], "/nowhere": ["get"]}.items()
        for method in methods
        if method != "delete" and not path.endswith("/delete")
    ]


def status_of(cluster, method, target, body=b"", changed=None, to="coordinator"):
    fields = {"Host": "x", "Authorization": f"Bearer {cluster.token}", "Content-Length": str(len(body))}
    fields = {name: value.encode() for name, value in fields.items()} | (changed or {})
    target = (b"/node-0" if to == "node" else b"") + (
        target if isinstance(target, bytes) else target.encode()
    )
    lines = [b"%s %s HTTP/1.1" % (method.encode(), target)]
    lines += [b"%s: %s" % (name.encode(), value) for name, value in fields.items()]
    with socket.create_connection(cluster.slots(to)[0].address, 60) as connection:
        connection.sendall(b"\r\n".join([*lines, b"", body]))
        return int(connection.recv(4096).split()[1])


def test_any_bytes_in_a_header(cluster, routes):
    failed = {
        (name, target)
        for name in HEADERS
        for number, (method, target, body) in enumerate(routes)
        # The first is not UTF-8. The others take turns.
        for value in (VALUES[0], VALUES[1 + number % (len(VALUES) - 1)])
        if status_of(cluster, method, target, body if method == "POST" else b"", {name: value}) >= 500
    }
    assert not failed
    assert status_of(cluster, "GET", "/v1/collections/c", changed={headers.COLLECTION: b"\xff"}) == 400
    assert status_of(cluster, "GET", "/v1/collections/c", changed={"User-Agent": b"Jos\xe9"}) == 200


def test_any_bytes_in_a_path_or_query(cluster, routes):
    asked = [("GET", target) for target in (b"*", b"http://[/", b"http://x:y/", b"//[", b"http://\xff/")]
    asked += [("CONNECT", b"x:y"), ("OPTIONS", b"*"), ("HEAD", b"/v1/jobs")]
    for method, target, _ in routes:
        for odd in IN_URLS:
            path = target.encode()
            asked += [(method, path + end) for end in (odd, b"?" + odd, b"?name=" + odd, b"?snapshot=" + odd)]
            asked += [(method, path.replace(b"/c/", b"/%s/" % odd))]
    assert not [each for each in asked if status_of(cluster, *each) >= 500]


@pytest.mark.parametrize("encoding", [b"gzip", b"deflate", b"br", b"zstd"])
def test_a_body_is_never_decompressed(cluster, encoding):
    for body in b"x", b"x" * 100_000, gzip.compress(bytes(1 << 24)):
        for target in "/v1/jobs", "/v1/jobs/x/keep", PING.path:
            assert status_of(cluster, "POST", target, body, {"Content-Encoding": encoding}) == 400
        assert status_of(cluster, "GET", "/ping", body, {"Content-Encoding": encoding}) == 200


def test_a_call_between_processes_that_is_no_message(cluster):
    for role, rpc in ("coordinator", JOIN), ("coordinator", PROGRESS), ("node", REMOVE), ("node", PING):
        for junk in NOT_MESSAGES:
            for body in junk, len(junk).to_bytes(8, "little") + junk:
                assert status_of(cluster, "POST", rpc.path, body, to=role) == 400
        for size in 10**15, 2**64 - 1:
            assert status_of(cluster, "POST", rpc.path, b"", {"Content-Length": b"%d" % size}, role) == 413


def test_a_line_that_carries_no_message_is_closed(cluster):
    url, secret = cluster.node_url("node-0") + LINE, {"Authorization": f"Bearer {cluster.token}"}

    async def send(frame, kind):
        async with aiohttp.ClientSession() as session, session.ws_connect(url, headers=secret) as line:
            await line.send_frame(frame, kind)
            assert (await line.receive(60)).type in (aiohttp.WSMsgType.CLOSE, aiohttp.WSMsgType.CLOSED)

    for frame in NOT_MESSAGES:
        for kind in aiohttp.WSMsgType.BINARY, aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.CONTINUATION, 3:
            with contextlib.suppress(ConnectionError):
                asyncio.run(send(frame, kind))
    opening = {"Connection": b"Upgrade", "Upgrade": b"websocket", "Sec-WebSocket-Version": b"13"}
    opening["Sec-WebSocket-Key"] = b"A" * 22 + b"=="
    for name in *opening, "Sec-WebSocket-Protocol", "Sec-WebSocket-Extensions":
        for value in VALUES:
            assert status_of(cluster, "GET", LINE, b"", opening | {name: value}, "node") in (101, 400)
