"""A server's reply is taken for a part of a file only if it is that part."""

import contextlib
import gzip
import http.server
import re
import shutil
import threading
from pathlib import Path

import fsspec.implementations.http
import numpy as np
import pytest

from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.schema import VECTOR
from tests.readers.saving import npy, read, text

pytestmark = pytest.mark.usefixtures("in_own_folder")

NAMES = [np.random.default_rng(n).bytes(16).hex() for n in range(2000)]


class Files(http.server.BaseHTTPRequestHandler):
    """The first part of the path says how it serves."""

    def do_GET(self):
        _, way, name = self.path.split("/")
        if not Path(name).is_file():
            return self.send_error(404)
        body, status, headers = Path(name).read_bytes(), 200, {}
        wanted = re.fullmatch(r"bytes=([0-9]+)-([0-9]+)", self.headers.get("Range", ""))
        if "gzip" in self.headers["Accept-Encoding"] or (wanted and "always" in way):
            body, headers["Content-Encoding"] = gzip.compress(body), "gzip"
        if wanted and "whole" not in way:
            first, size = int(wanted[1]), len(body) // 2 if way == "shrunk" else len(body)
            last = min(int(wanted[2]), size - 1, first + 999 if way == "capped" else size)
            if first >= size:
                return self.send_error(416)
            body, status = body[first : last + 1], 206
            headers["Content-Range"] = f"bytes {first}-{last}/{size}"
        if wanted and way == "republished":
            text(name, ["first", *NAMES])
        self.send_response(status)
        for header in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(*header)
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def url(monkeypatch):
    monkeypatch.setattr(fsspec.implementations.http, "DEFAULT_BLOCK_SIZE", 8192)
    monkeypatch.setattr(fsspec.implementations.http.HTTPFileSystem, "cachable", False)
    text("d/a.txt", NAMES)
    shutil.copy("d/a.txt", "a.txt")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Files) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("path", ["{}/a.txt", "simplecache::{}/a.txt", "zip://a.txt::{}/a.zip"])
def test_a_list_is_read_whole_from_a_server_that_offers_to_compress(url, path):
    shutil.make_archive("a", "zip", "d")
    assert read_ids(path.format(f"{url}/usual"), "string").to_pylist() == NAMES


@pytest.mark.parametrize("way", ["always", "capped", "shrunk"])
def test_a_list_is_not_cut_where_a_server_sends_too_little(url, way):
    with pytest.raises(BadRequest, match="download the file first"):
        read_ids(f"{url}/{way}/a.txt", "string")


@pytest.mark.parametrize("way", ["whole", "always-whole"])
def test_a_whole_array_is_not_taken_for_its_rows(url, way):
    npy("a.npy", vectors := np.random.default_rng(0).integers(1, 9, size=(5000, 8)).astype("f4") / 16)
    assert read(f"{url}/usual/a.npy")[VECTOR] == vectors.tolist()
    with pytest.raises(BadRequest, match="range requests"):
        read(f"{url}/{way}/a.npy")


def test_a_list_that_is_replaced_meanwhile_is_refused(url):
    with pytest.raises(BadRequest, match="has changed"):
        read_ids(f"{url}/republished/a.txt", "string")
