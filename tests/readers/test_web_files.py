"""A server's reply is taken for a part of a file only if it is that part. Ordinary servers work."""

import contextlib
import errno
import gzip
import http.server
import itertools
import re
import shutil
import threading
from pathlib import Path

import fsspec
import numpy as np
import pytest

from medoid.errors import BadRequest, Unavailable
from medoid.readers import read_ids, web_files
from medoid.rows.schema import ID, VECTOR
from tests.client.helpers import attempt
from tests.readers.saving import IDS, PAIRS, npy, raw, read, shards, table, text

pytestmark = pytest.mark.usefixtures("in_own_folder")

NAMES = [np.random.default_rng(n).bytes(16).hex() for n in range(2000)]


class Files(http.server.BaseHTTPRequestHandler):
    """The first part of the path says how it serves. `server.faults` come first, one to a request."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        _, way, name = self.path.split("/")
        fault, turn = next(self.server.faults, None), next(self.server.turns)
        self.close_connection = True
        if fault == "hang up":
            return None
        if fault == "soon":
            return self.wfile.write(b"HTTP/1.1 503 Busy\r\nRetry-After: 0.5\r\nContent-Length: 0\r\n\r\n")
        if isinstance(fault, int) or not Path(name).is_file():
            return self.send_error(fault or 404)
        body, status, headers = Path(name).read_bytes(), 200, {"Connection": "close"}
        wanted = re.fullmatch(r"bytes=([0-9]+)-([0-9]+)", self.headers.get("Range", ""))
        if "gzip" in self.headers["Accept-Encoding"] or (wanted and "always" in way) or way == "stored":
            body, headers["Content-Encoding"] = gzip.compress(body), "gzip"
        headers |= {"Content-Encoding": "gzip"} if way == "labelled" else {}
        headers |= {"Content-Encoding": "aws-chunked"} if way == "mislabelled" else {}
        headers |= {"ETag": f'W/"{turn}"'} if "mirrors" in way else {}
        headers |= {"ETag": '"1"'} if way in ("tagged", "terse") else {}
        headers |= {"Last-Modified": "Fri, 01 Jan 2021 00:00:00 GMT"} if way == "dated" else {}
        headers |= {"Last-Modified": f"Fri, 01 Jan 2021 00:00:0{turn % 2} GMT"} if way == "clocks" else {}
        if wanted and not re.search("whole|chunks|endless", way):
            first, size = int(wanted[1]), len(body) // 2 if way == "shrunk" else len(body)
            last = min(int(wanted[2]), size - 1, first + 999 if way == "capped" else size)
            if first >= size:
                return self.send_error(416)
            body, status = body[first : last + 1], 206
            headers["Content-Range"] = f"bytes {first}-{last}/{size}"
        if wanted and way == "republished":
            text(name, ["first", *NAMES])
        if way == "chunks":
            body, headers["Transfer-Encoding"] = b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body), "chunked"
        elif way != "endless" and (way, self.command) != ("terse", "HEAD"):
            headers["Content-Length"] = str(len(body))
        self.send_response(status)
        for header in headers.items():
            self.send_header(*header)
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(body[: len(body) // 2 if fault else None] if self.command == "GET" else b"")

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def server(monkeypatch):
    monkeypatch.setattr(fsspec.spec.AbstractBufferedFile, "DEFAULT_BLOCK_SIZE", 8192)
    monkeypatch.setattr(web_files, "_SMALL", 8192)
    text("d/a.txt", NAMES)
    shutil.copy("d/a.txt", "a.txt")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Files) as server:
        server.faults, server.turns = iter(()), itertools.count()
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def url(server):
    return f"http://127.0.0.1:{server.server_port}"


@pytest.mark.parametrize("path", ["{}/a.txt", "simplecache::{}/a.txt", "zip://a.txt::{}/a.zip"])
def test_a_list_is_read_whole_from_a_server_that_offers_to_compress(url, path):
    shutil.make_archive("a", "zip", "d")
    assert read_ids(path.format(f"{url}/usual"), "string").to_pylist() == NAMES


WAYS = ["always", "capped", "shrunk", "whole", "always-whole", "chunks", "stored", "mirrors", "clocks"]


@pytest.mark.parametrize("way", [*WAYS, "mislabelled"])
def test_every_byte_arrives_however_a_server_sends_it(url, way):
    assert read_ids(f"{url}/{way}/a.txt", "string").to_pylist() == NAMES
    npy("a.npy", vectors := np.random.default_rng(0).integers(1, 9, size=(5000, 8)).astype("f4") / 16)
    assert read(f"{url}/{way}/a.npy")[VECTOR] == vectors.tolist()
    shards("a.parquet")
    assert read(f"{url}/{way}/a.parquet")[ID] == IDS


def test_a_file_whose_end_cannot_be_told_from_a_cut_is_refused(url):
    with pytest.raises(BadRequest, match=r"no length.*download the file first"):
        read_ids(f"{url}/endless/a.txt", "string")


def test_a_compressed_file_may_be_labelled_as_encoded(url):
    table("a.csv", [("id", "v"), *PAIRS])
    raw("a.csv.gz", gzip.compress(Path("a.csv").read_bytes()))
    assert read(f"{url}/labelled/a.csv.gz")[ID] == IDS


def test_a_server_may_unpack_a_compressed_file(url):
    shutil.copy("a.txt", "a.txt.gz")
    assert read_ids(f"{url}/chunks/a.txt.gz", "string").to_pylist() == NAMES


def test_an_encoded_stream_that_was_stored_in_part_is_refused(url):
    raw("b.txt", gzip.compress(Path("a.txt").read_bytes())[:-999])
    with pytest.raises(BadRequest, match="ended before"):
        read_ids(f"{url}/labelled/b.txt", "string")


@pytest.mark.parametrize("way", ["tagged", "dated", "terse"])
def test_a_server_with_ranges_needs_no_room_on_the_disk(url, way, monkeypatch):
    monkeypatch.delattr(web_files.tempfile, "TemporaryFile")
    assert read_ids(f"{url}/{way}/a.txt", "string").to_pylist() == NAMES


def test_an_empty_file_is_an_empty_list(url):
    raw("b.txt", b"")
    assert len(read_ids(f"{url}/usual/b.txt", "string")) == 0


def test_another_tag_is_a_change_only_if_a_byte_that_was_read_differs(server, url):
    def faults():
        server.turns = itertools.repeat(0)
        yield from [None] * 2  # its size, and its first part
        server.turns = itertools.repeat(1)
        text("a.txt", ["x" + NAMES[0][1:], *NAMES[1:]])

    server.faults = faults()
    with pytest.raises(BadRequest, match="has changed"):
        read_ids(f"{url}/mirrors/a.txt", "string")


@pytest.mark.parametrize("way", ["usual", "whole", "chunks"])
@pytest.mark.parametrize("fault", [408, 429, 500, 502, 503, 504, "hang up", "cut", "soon"])
def test_a_failure_that_passes_is_retried_and_one_that_stays_is_no_bad_input(server, url, way, fault):
    server.faults = itertools.cycle([fault, fault, None])
    assert read_ids(f"{url}/{way}/a.txt", "string").to_pylist() == NAMES
    server.faults = itertools.chain([None], itertools.repeat(fault))
    with pytest.raises(Unavailable, match=r"a\.txt"):
        read_ids(f"{url}/{way}/a.txt", "string")


@pytest.mark.parametrize("path", ["{}/a.parquet", "zip://a.parquet::{}/a.zip", "simplecache::{}/a.parquet"])
@pytest.mark.parametrize(("status", "code"), [(503, 3), (403, 2)])
def test_the_exit_code_says_whether_to_try_again(server, url, path, status, code):
    shards("a.parquet", "d/a.parquet")
    shutil.make_archive("a", "zip", "d")
    server.faults = itertools.chain([None], itertools.repeat(status))
    assert attempt("select", "--from", path.format(f"{url}/usual"), "-k", 1).code == code


@pytest.mark.parametrize("error", [ConnectionResetError(), TimeoutError(), OSError(errno.EBUSY, "slow down")])
def test_a_store_that_is_out_of_reach_is_no_bad_input(monkeypatch, error):
    def fail(*_):
        raise error

    monkeypatch.setattr(type(fsspec.filesystem("memory")), "info", fail)
    with pytest.raises(Unavailable):
        read("memory://a.parquet")


def test_a_list_that_is_replaced_meanwhile_is_refused(url):
    with pytest.raises(BadRequest, match="has changed"):
        read_ids(f"{url}/republished/a.txt", "string")


def test_a_file_with_neither_tag_nor_time_is_not_mixed_with_its_successor(server, url):
    def faults():
        yield from [None] * 2  # its size, and its first part
        text("a.txt", NAMES[::-1])

    server.faults = faults()
    with pytest.raises(BadRequest, match="has changed"):
        read_ids(f"{url}/usual/a.txt", "string")
