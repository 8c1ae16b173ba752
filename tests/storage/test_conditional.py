"""Every conditional write outlasts a conflict, and names what a store lacks. s3fs talks to a stand-in."""

import asyncio
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from unittest import mock

import pytest
from s3fs import S3FileSystem

from medoid.coordinator.data.fencing import location
from medoid.errors import Error, Unavailable
from medoid.exporting.bucket import Bucket
from medoid.exporting.stores import store_at, upload
from medoid.storage import conditional
from medoid.storage.location import Location
from tests.support.exports import Steps

CONFLICT = 409, "ConditionalRequestConflict"


class _Store(BaseHTTPRequestHandler):
    """It has one object, and answers conditional writes with its `refusals` first."""

    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        content = self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers["If-None-Match"] == "*" and self.server.refusals:
            status, code = self.server.refusals.pop()
            return self._reply(status, f"<Error><Code>{code}</Code><Message>No.</Message></Error>".encode())
        self.server.content = content
        return self._reply(200, b"")

    def do_GET(self):
        self._reply(200, self.server.content)

    do_HEAD = do_GET

    def do_DELETE(self):
        self.server.content = b""
        self._reply(204, b"")

    def _reply(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def log_message(self, *_):
        pass


@pytest.fixture
def store(monkeypatch):
    monkeypatch.setattr(conditional, "_PAUSES", (0, 0))
    with ThreadingHTTPServer(("127.0.0.1", 0), _Store) as server:
        server.content, server.refusals = b"", []
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
            monkeypatch.setenv(name, "dummy")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        S3FileSystem.clear_instance_cache()
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        yield server
        server.shutdown()
        S3FileSystem.clear_instance_cache()


@pytest.fixture(params=["export", "recovery location"])
def create(request, tmp_path):
    if request.param == "recovery location":
        return lambda: asyncio.run(Location.at("s3://bucket").create("name", b"content"))
    (file := tmp_path / "file").write_bytes(b"content")
    return lambda: upload(store_at("s3://bucket")[0], str(file), "bucket/name", exclusive=True)


def test_a_conflict_is_tried_again(store, create):
    store.refusals = [CONFLICT, (409, "OperationAborted")]
    create()
    assert (store.content, store.refusals) == (b"content", [])


def test_one_that_lasts_may_still_pass(store, create):
    store.refusals = [CONFLICT] * 3
    with pytest.raises(Unavailable, match="another write to that name"):
        create()
    assert store.content == b""


def test_a_store_without_them_is_told_what_it_lacks(store, create):
    store.refusals = [(501, "NotImplemented")]
    with pytest.raises(Error, match="conditional writes"):
        create()
    assert store.content == b""


def test_an_export_finds_out_that_a_store_ignores_them(store, monkeypatch):
    bucket = Steps(lambda contents: Bucket("s3://bucket/out", contents, *store_at("s3://bucket/out")), 0)
    monkeypatch.setattr(Bucket, "_is_marked", lambda _: False)
    monkeypatch.setattr(Bucket, "_names", lambda _: [])
    with pytest.raises(Error, match="ignores them"):
        bucket.destination.begin()
    assert store.content == b""


async def test_a_new_cluster_finds_that_out_of_its_recovery_location(store, monkeypatch):
    monkeypatch.setattr(location, "CHOSEN", mock.AsyncMock(**{"get.return_value": None}))
    config = SimpleNamespace(recovery=Location.at("s3://bucket"), name="", security=mock.Mock(header=""))
    with pytest.raises(Unavailable, match="ignores them"):
        await location.own_folder(SimpleNamespace(config=config, etcd=None), "catalog")
