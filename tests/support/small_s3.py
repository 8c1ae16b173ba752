"""A bucket in memory that can only be read, behind S3's protocol on loopback. A test can make it fail."""

import contextlib
import hashlib
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock
from urllib.parse import parse_qsl, quote, unquote, urlsplit

import pyarrow.fs
import pytest

CUT = "cut"


def _tag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


def _listing(objects, prefix="", delimiter=None, **asked):
    entries, spelled = {}, quote if "encoding-type" in asked else str
    for key in sorted(key for key in objects if key.startswith(prefix)):
        if delimiter and delimiter in key[len(prefix) :]:
            folder = spelled(key[: key.index(delimiter, len(prefix)) + 1])
            entries[folder] = f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>"
        else:
            facts = (
                f"<Key>{spelled(key)}</Key><Size>{len(objects[key])}</Size><ETag>{_tag(objects[key])}</ETag>"
            )
            entries[key] = f"<Contents>{facts}<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
    head = f"<EncodingType>url</EncodingType><KeyCount>{len(entries)}</KeyCount>"
    return f"<ListBucketResult>{head}{''.join(entries.values())}</ListBucketResult>".encode()


class _Requests(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        url = urlsplit(self.path)
        self.key, self.is_cut = unquote(url.path).removeprefix("/b").removeprefix("/"), False
        self.server.asked.append(self.key)
        if (fault := self.server.intercept(self)) and fault != CUT:
            return self._fail(*fault)
        self.is_cut = self.close_connection = fault == CUT
        if not self.key:
            return self._reply(200, _listing(self.server.objects, **dict(parse_qsl(url.query))), {})
        if (content := self.server.objects.get(self.key)) is None:
            return self._fail(404, "NoSuchKey")
        version = {"ETag": _tag(content), "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
        if not (span := self.headers["Range"]):
            return self._reply(200, content, version)
        first, last = (int(each or len(content)) for each in span.removeprefix("bytes=").split("-"))
        part = content[first : last + 1]
        sent = f"bytes {first}-{first + len(part) - 1}/{len(content)}"
        return self._reply(206, part, version | {"Content-Range": sent})

    do_HEAD = do_GET

    def _fail(self, status, code):
        self._reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode(), {})

    def _reply(self, status, data, headers):
        self.send_response(status)
        for header in {**headers, "Content-Length": len(data)}.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else data[: len(data) - self.is_cut])

    def log_message(self, *_):
        pass


class _Bucket(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Requests)
        self.url, self.objects, self.asked = f"http://127.0.0.1:{self.server_port}", {}, []
        self.intercept = self.handle_error = lambda *_: None

    def upload(self, folder, prefix):
        for file in filter(Path.is_file, Path(folder).rglob("*")):
            self.objects[f"{prefix}/{file.relative_to(folder)}"] = file.read_bytes()
        return f"s3://b/{prefix}"


@contextlib.contextmanager
def small_s3():
    """The bucket `b`. Its `intercept` sees each request first, and may give `CUT`, or a status and a code.

    Meanwhile the environment names the endpoint and the keys, so no library looks for either elsewhere.
    """
    import s3fs

    with _Bucket() as bucket:
        env = dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], "dummy")
        env |= {"AWS_ENDPOINT_URL": bucket.url, "AWS_DEFAULT_REGION": "us-east-1"}
        threading.Thread(target=bucket.serve_forever, args=(0.05,), daemon=True).start()
        try:
            with mock.patch.dict(os.environ, env | {"AWS_EC2_METADATA_DISABLED": "true"}):
                s3fs.S3FileSystem.clear_instance_cache()
                yield bucket
        finally:
            s3fs.S3FileSystem.clear_instance_cache()
            bucket.shutdown()


def _arrows(bucket):
    once = pyarrow.fs.AwsStandardS3RetryStrategy(max_attempts=1)
    keys = {"access_key": "dummy", "secret_key": "dummy", "region": "us-east-1"}
    return pyarrow.fs.S3FileSystem(endpoint_override=bucket.url, retry_strategy=once, **keys)


def _fsspecs(bucket):
    import s3fs

    once = {"retries": {"total_max_attempts": 1}}
    keys = {"key": "dummy", "secret": "dummy"}
    store = s3fs.S3FileSystem(endpoint_url=bucket.url, config_kwargs=once, skip_instance_cache=True, **keys)
    store.retries = 1
    return store


each_client = pytest.mark.parametrize("client_of", [_arrows, _fsspecs], ids=["arrow", "s3fs"])
