"""Places for files outside the cluster, all on loopback: a web server, and a real S3 server."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.rows.schema import from_matrix
from tests.support.cluster import eventually


def write_points(path, ids, dim=8, seed=0, **columns):
    """A Parquet file. Returns its vectors."""
    vectors = np.random.default_rng(seed).standard_normal((len(ids), dim), np.float32)
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    table = pa.table({"id": list(ids), "emb": from_matrix(vectors), **columns})
    pq.write_table(table, path, compression=None, use_dictionary=False)
    return vectors


class _Files(SimpleHTTPRequestHandler):
    """Python's own, with ranges."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def send_head(self):
        self.server.asked.append((self.command, self.path))
        if reply := self.server.intercept(self):
            return self._reply(*reply)
        wanted = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if not (wanted and os.path.isfile(path := self.translate_path(self.path))):
            return super().send_head()
        with open(path, "rb") as file:
            start, found = int(wanted[1]), os.fstat(file.fileno())
            data = os.pread(file.fileno(), int(wanted[2]) + 1 - start, start)
        sent = f"bytes {start}-{start + len(data) - 1}/{found.st_size}"
        return self._reply(
            206, {"Content-Range": sent, "Last-Modified": self.date_time_string(found.st_mtime)}, data
        )

    def _reply(self, status, headers, data=b""):
        self.send_response(status)
        for header in {**headers, "Content-Length": len(data)}.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(data)
        self.server.sent += len(data)

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def web_server(folder):
    """Its `intercept` sees each request first, and may give a status and headers to answer with."""
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(_Files, directory=folder)) as server:
        server.socket.listen(512)
        server.url, server.asked, server.sent = f"http://127.0.0.1:{server.server_port}", [], 0
        server.intercept = server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


@contextlib.contextmanager
def s3_server(folder):
    """SeaweedFS, with the bucket `bucket`. Gives its filesystem.

    Meanwhile the environment names the endpoint and the keys, so no library looks for either elsewhere.
    """
    weed = shutil.which("weed", path=f"{os.environ['PATH']}:{Path(__file__).parents[2]}/.tools/bin")
    if not weed:
        pytest.skip("there is no S3 server: `make s3-server` fetches one")
    import s3fs

    keys = {"accessKey": "dummy-key", "secretKey": "dummy-secret"}
    identity = {"name": "test", "credentials": [keys], "actions": ["Admin"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [f"{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
    held = {name: _held_port() for name in names}
    flags = {name: each.getsockname()[1] for name, each in held.items()}
    flags |= {"ip": "127.0.0.1", "dir": folder, "s3": "true", "s3.config": "s3.json", "s3.port.iceberg": 0}
    flags |= {"s3.localSocket": "s3.sock", "filer.localSocket": "filer.sock", "master.raftHashicorp": "true"}
    flags |= {"master.telemetry": "false", "master.volumeSizeLimitMB": 1024, "volume.max": 64}
    command = [
        weed,
        "server",
        "-volume.minFreeSpace=0",
        *(f"-{name}={value}" for name, value in flags.items()),
    ]
    endpoint = f"http://127.0.0.1:{flags['s3.port']}"
    env = {
        "AWS_ENDPOINT_URL": endpoint,
        "FSSPEC_S3_ENDPOINT_URL": endpoint,
        "AWS_ACCESS_KEY_ID": keys["accessKey"],
        "AWS_SECRET_ACCESS_KEY": keys["secretKey"],
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
    }

    def takes_files():
        assert process.poll() is None, (folder / "log").read_text()[-2000:]
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", flags["s3.port"])):
            store.makedirs("bucket", exist_ok=True)
            return store.pipe_file("bucket/ready", b"yes") or True

    with (folder / "log").open("w") as log, mock.patch.dict(os.environ, env):
        process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        try:
            store = s3fs.S3FileSystem(
                endpoint_url=endpoint, skip_instance_cache=True, use_listings_cache=False
            )
            eventually(takes_files, 180, "the S3 server")
            yield store
        finally:
            s3fs.S3FileSystem.clear_instance_cache()
            process.kill()
            process.wait()
            for each in held.values():
                each.close()


def _held_port():
    """The kernel gives it to nobody else, but a server that asks for it can listen there."""
    held = socket.socket()
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind(("127.0.0.1", 0))
    return held
