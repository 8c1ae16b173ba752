"""Where a default of Arrow or fsspec would give other rows without a word."""

import http.server
import os
import threading
from datetime import datetime
from pathlib import Path

import fsspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fsspec.implementations.memory import MemoryFileSystem

from medoid.errors import BadRequest
from medoid.readers import ReadOptions, open_source
from tests.readers.saving import IDS, ROWS, parquet


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def test_sparks_timestamps_keep_their_years():
    times = [datetime(9999, 12, 31), datetime(1, 1, 1), datetime(1969, 12, 31, 1, 2, 3, 456_789)]
    rows = pa.table({"id": IDS[:3], "emb": ROWS[:3], "until": times})
    pq.write_table(rows, "a.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    assert open_source("a.parquet", ReadOptions()).read_all()[0]["until"].to_pylist() == times


def test_numbered_columns_of_decimals_are_vectors():
    columns = {f"e{n}": pa.array([n + 0.5, -n - 0.25]).cast(pa.decimal128(38, 9)) for n in range(3)}
    pq.write_table(pa.table({"id": IDS[:2], **columns}), "a.parquet")
    rows = open_source("a.parquet", ReadOptions()).read_all()[0]
    assert rows["$vector"].to_pylist() == [[0.5, 1.5, 2.5], [-0.25, -1.25, -2.25]]


class Bucket(MemoryFileSystem):
    """Like s3fs and gcsfs, it keeps listings for as long as the process lives."""

    protocol = "bucket"

    @classmethod
    def _strip_protocol(cls, path):
        return super()._strip_protocol(path.removeprefix("bucket:/"))

    def ls(self, path, detail=True, **_):
        listing = self.dircache.setdefault(path, super().ls(path))
        return listing if detail else [each["name"] for each in listing]

    def invalidate_cache(self, path=None):
        self.dircache.clear()

    def info(self, path, **_):
        if "private" in path:
            raise PermissionError("access denied")
        return super().info(path)


fsspec.register_implementation("bucket", Bucket, clobber=True)


def test_a_remote_folder_is_listed_afresh(tmp_path):
    for count in (1, 2):
        parquet("a.parquet", id=[count], emb=ROWS[:1])
        fsspec.filesystem("memory").pipe(f"{tmp_path}/{count}.parquet", Path("a.parquet").read_bytes())
        assert open_source(f"bucket:/{tmp_path}", ReadOptions()).expected_rows == count


def test_a_file_that_may_not_be_read_is_not_called_missing():
    with pytest.raises(BadRequest, match="access denied"):
        open_source("bucket://private/a.parquet", ReadOptions())


def test_a_file_rewritten_on_a_plain_web_server_does_not_resume_an_import():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), http.server.SimpleHTTPRequestHandler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()

        def fingerprint(number):
            Path("a.jsonl").write_text(f'{{"id": {number}, "emb": [0.5, 1.5]}}\n')
            os.utime("a.jsonl", (number, number))
            return open_source(f"http://127.0.0.1:{server.server_port}/a.jsonl", ReadOptions()).fingerprint

        try:
            assert fingerprint(1) == fingerprint(1) != fingerprint(2)
        finally:
            server.shutdown()
