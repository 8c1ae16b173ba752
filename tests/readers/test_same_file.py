"""A file is the same one, with the same name and the same failures, by whatever protocol it is reached."""

import io
import os
import re
import tarfile
from pathlib import Path
from urllib.parse import urljoin

import fsspec
import numpy as np
import pytest
from botocore import exceptions as boto
from s3fs.errors import translate_boto_error

from medoid.client.pages import write_page
from medoid.errors import BadRequest, Unavailable
from medoid.exporting.stores import store_errors
from medoid.readers.files import find_files
from medoid.readers.known import marks_of, version_known
from medoid.readers.options import ReadOptions
from medoid.rows.schema import ID
from tests.readers.saving import IDS, X, npy, parquet, read, shards
from tests.support.stores import web_server

pytestmark = pytest.mark.usefixtures("in_own_folder")


@pytest.fixture
def web(tmp_path):
    with web_server(tmp_path) as server:
        yield server


@pytest.mark.parametrize("cuts", [0, 1, 100])
def test_a_page_without_a_length_counts_only_if_it_is_whole(web, cuts):
    shards("d/0.parquet", "d/1.parquet")
    ends = iter([b""] * cuts)

    def page(request):
        if (request.command, request.path) == ("GET", "/d/"):
            rest = next(ends, b'<a href="1.parquet">1.parquet</a></html>')
            request.wfile.write(b'HTTP/1.0 200 OK\r\n\r\n<html><a href="0.parquet">0.parquet</a>' + rest)
            raise ConnectionAbortedError

    web.intercept = page
    if cuts < 100:
        assert read(f"{web.url}/d/*.parquet")[ID] == IDS
    else:
        with pytest.raises(Unavailable, match="may be cut"):
            read(f"{web.url}/d/*.parquet")


@pytest.mark.parametrize("stem", ["run 1", "é#1", "a%20b"])
def test_a_web_file_has_the_name_and_the_metadata_that_it_has_on_the_disk(web, stem):
    npy(f"d/{stem}.npy", X)
    parquet(f"d/{stem}.parquet", day=[3] * len(X))
    rows = read(f"{web.url}/d/*.npy", id_from_path="p")
    assert (rows[ID][0], rows["day"][0]) == (f"p/{stem}/0", 3)


@pytest.mark.parametrize("second", ["1.tar", "2.tar", "elsewhere/1.tar"])
@pytest.mark.parametrize("member", ["*.npy", "a.npy"])
def test_a_member_is_not_known_by_one_of_another_archive(second, member):
    def packed(path, vectors):
        np.save(data := io.BytesIO(), vectors)
        Path(path).parent.mkdir(exist_ok=True)
        with tarfile.open(path, "w") as archive:
            (entry := tarfile.TarInfo("a.npy")).size = data.tell()
            archive.addfile(entry, io.BytesIO(data.getvalue()))
        files = find_files(f"tar://{member}::{path}")[0].files
        return files, marks_of(files, ReadOptions())

    files, known = packed("1.tar", X)
    own, had = version_known(files, marks_of(find_files("tar://*::./1.tar")[0].files, ReadOptions()), known)
    assert own == had
    own, had = version_known(*packed(second, -X), known)
    assert own != had


def test_a_member_stays_known_when_its_tar_grows(tmp_path):
    def marks_after_adding(name):
        np.save(data := io.BytesIO(), X)
        with tarfile.open(tmp_path / "grown.tar", "a") as archive:
            (entry := tarfile.TarInfo(name)).size = data.tell()
            archive.addfile(entry, io.BytesIO(data.getvalue()))
        os.utime(tmp_path / "grown.tar", (ord(name[0]),) * 2)
        return marks_of(find_files(f"tar://a.npy::{tmp_path}/grown.tar")[0].files, ReadOptions())

    assert marks_after_adding("a.npy") == marks_after_adding("b.npy")


def answered(status):
    reply = {"Error": {"Code": str(status)}, "ResponseMetadata": {"HTTPStatusCode": status}}
    return translate_boto_error(boto.ClientError(reply, "GetObject"))


@pytest.mark.parametrize(
    ("error", "kind"),
    [
        *((answered(status), Unavailable) for status in (408, 429, 500, 502, 503, 504)),
        *((answered(status), BadRequest) for status in (400, 403, 501)),
        (boto.ConnectionClosedError(endpoint_url=""), Unavailable),
        (boto.EndpointConnectionError(endpoint_url=""), Unavailable),
        (boto.ReadTimeoutError(endpoint_url=""), Unavailable),
        (boto.IncompleteReadError(actual_bytes=1, expected_bytes=2), Unavailable),
    ],
)
def test_readers_and_writers_agree_on_what_may_pass(monkeypatch, error, kind):
    def fail(*_):
        raise error

    monkeypatch.setattr(type(fsspec.filesystem("memory")), "info", fail)
    with pytest.raises(kind):
        read("memory://a.parquet")
    with pytest.raises(kind), store_errors("memory://a.parquet"):
        fail()


def test_a_report_at_a_file_url_finds_its_pictures(tmp_path):
    (tmp_path / "a.png").touch()
    (page := tmp_path / "our pages/report.html").parent.mkdir()
    write_page(page.as_uri(), '<head></head><img src="a.png">')
    base = re.search('<base href="(.*?)"', page.read_text())[1]
    assert urljoin(urljoin(page.as_uri(), base), "a.png") == (tmp_path / "a.png").as_uri()
