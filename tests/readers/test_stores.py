"""How many requests a store is sent before any file is opened, and what its errors mean."""

import errno
import threading
from pathlib import Path

import fsspec
import pytest
from botocore.exceptions import ClientError
from fsspec.implementations.memory import MemoryFileSystem
from s3fs.errors import translate_boto_error
from s3fs.utils import FileExpired

from medoid.errors import BadRequest, Unavailable
from medoid.readers import ReadOptions, listing, open_source
from medoid.readers.files import reading
from tests.readers.saving import IDS, ROWS, X, npy, parquet, read

pytestmark = pytest.mark.usefixtures("in_own_folder")


class Store(MemoryFileSystem):
    """Like a node's S3, it lists keys with their tags, and keeps no listing."""

    protocol = "keys"
    asked = None

    @classmethod
    def _strip_protocol(cls, path):
        return super()._strip_protocol(path.removeprefix("keys:/"))

    def unstrip_protocol(self, name):
        return f"keys:/{name}"

    def info(self, path, **_):
        self.asked(path)
        return MemoryFileSystem().info(path) | {"ETag": "1"}

    def ls(self, path, detail=True, **_):
        self.asked(path)
        return [each | {"ETag": "1"} for each in MemoryFileSystem().ls(path)]

    def find(self, path, **_):
        self.asked(path)
        return {key: each | {"ETag": "1"} for key, each in MemoryFileSystem().find(path, detail=True).items()}


fsspec.register_implementation("keys", Store, clobber=True)


def uploaded(root):
    files = (path for path in Path().rglob("*") if path.is_file())
    MemoryFileSystem().pipe({f"{root}/{path}": path.read_bytes() for path in files})
    return f"keys:/{root}"


@pytest.mark.parametrize(
    ("name", "path"),
    [
        ("{}.parquet", ""),
        ("{}.parquet", "/*.parquet"),
        ("{}/a.parquet", ""),
        ("{}/a.parquet", "/*/*"),
        ("{}.npy", ""),
    ],
)
def test_the_listing_answers_for_each_file_and_folder(monkeypatch, tmp_path, name, path):
    counts = []
    for files in 2, 12:
        for at in range(files):
            own = f"d/{name.format(at)}"
            npy(own, X[at : at + 1]) if own.endswith("npy") else parquet(own, id=[IDS[at]], emb=[ROWS[at]])
        monkeypatch.setattr(Store, "asked", (asked := []).append)
        options = ReadOptions(row_numbers=True)
        assert open_source(f"{uploaded(tmp_path)}/d{path}", options).expected_rows == files
        counts.append(len(asked))
    assert counts[0] == counts[1]


def test_named_files_are_asked_for_side_by_side(monkeypatch, tmp_path):
    both, waiting = threading.Barrier(2, timeout=60), set()
    for at in range(2):
        parquet(f"{at}.parquet", id=[IDS[at]], emb=[ROWS[at]])
        waiting.add(f"{tmp_path}/{at}.parquet")

    def asked(_, path):
        if path in waiting:
            waiting.remove(path)
            both.wait()

    monkeypatch.setattr(listing, "_CONCURRENT", {"keys"})
    monkeypatch.setattr(Store, "asked", asked)
    assert read([f"{uploaded(tmp_path)}/{at}.parquet" for at in range(2)])["$id"] == IDS[:2]
    assert not waiting


def test_a_replaced_object_is_no_outage():
    busy = {"Error": {"Code": "SlowDown", "Message": ""}, "ResponseMetadata": {"HTTPStatusCode": 503}}
    slow, expired = translate_boto_error(ClientError(busy, "GetObject")), FileExpired("b/a", "tag")
    assert slow.errno == expired.errno == errno.EBUSY
    with pytest.raises(Unavailable), reading("s3://b/a"):
        raise slow
    with pytest.raises(BadRequest, match="has changed"), reading("s3://b/a"):
        raise expired
