"""A URL's password or signed query is used to fetch the file, and shows nowhere."""

import base64
import http.server
import re
import threading
import traceback
from pathlib import Path

import fsspec
import msgspec
import pytest
from msgspec.structs import replace

import medoid
from medoid.api.collections import BeginImport, ImportInfo
from medoid.catalog.data import COLLECTIONS, IMPORTS
from medoid.coordinator.migration import MIGRATED, migrate
from medoid.errors import without_credentials
from medoid.readers import ReadOptions, open_source
from tests.client.helpers import attempt, cli, cli_json
from tests.data.helpers import coordinator
from tests.readers.saving import IDS, ROWS, X, npy, text

SECRET = "hunter2"


class Guarded(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        password = "Basic " + base64.b64encode(f"me:{SECRET}".encode()).decode()
        if self.headers["Authorization"] != password and f"sig={SECRET}" not in self.path:
            return self.send_error(403)
        path = Path(re.match(r"/(?:get\?file=)?([^?&]*)", self.path)[1])
        if not path.is_file():
            return self.send_error(404)
        first, last = map(int, re.findall("[0-9]+", self.headers["Range"] or f"0-{1 << 30}"))
        data = path.read_bytes()[first : last + 1]
        self.send_response(206 if self.headers["Range"] else 200)
        self.send_header("Content-Length", len(data))
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_):
        pass


@pytest.fixture(
    params=[f"http://me:{SECRET}@{{host}}/{{name}}", f"http://{{host}}/{{name}}?a=b/c&sig={SECRET}"],
    ids=["password", "query"],
)
def url(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Guarded) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield lambda name: request.param.format(host=f"127.0.0.1:{server.server_port}", name=name)
        server.shutdown()


@pytest.mark.parametrize(
    ("given", "shown"),
    [
        ("https://me:secret@host/a.parquet", "https://***@host/a.parquet"),
        ("https://token@host:8/a", "https://***@host:8/a"),
        ("https://me:a/b@c#d? e@host/a", "https://***@host/a"),
        ("https://me:123456@host/a", "https://***@host/a"),
        ("'https://me:secret' cannot be a name", "'https://***' cannot be a name"),
        ("https://host/a?X-Amz-Signature=a/b: 403", "https://host/a?***: 403"),
        ("zip://a.npy::s3://key:secret@bucket/b.zip", "zip://a.npy::s3://***@bucket/b.zip"),
        ("http://h:80/a http://u:p@h/b#token=t", "http://h:80/a http://***@h/b?***"),
        ("http://[::1]:80/a, ID 'a@b'", "http://[::1]:80/a, ID 'a@b'"),
        ("hf://datasets/a/b@main/c.parquet", "hf://datasets/a/b@main/c.parquet"),
    ],
)
def test_what_is_hidden(given, shown):
    assert without_credentials(given) == without_credentials(shown) == str(medoid.BadRequest(given)) == shown


def test_results_and_ids_hold_no_credential(url, tmp_path):
    vectors = X.copy()
    vectors[3] = 0
    npy("a.npy", vectors)
    text("bad.txt", ["p/a/0"])
    options = "--id-from-path", "p", "--on-bad-row", "skip", "--exclude", url("bad.txt"), "--report", "r.html"
    ran = cli("select", "--from", url("a.npy"), *options, "-k", 12, "--out", "o.parquet", "--json")
    assert sorted(msgspec.json.decode(ran.out)["ids"]) == sorted(
        f"p/a/{n}" for n in range(12) if n not in (0, 3)
    )
    assert "a.npy" in ran.err
    assert SECRET not in ran.out + ran.err
    assert not any(SECRET.encode() in path.read_bytes() for path in tmp_path.iterdir())


def test_no_refusal_shows_a_credential(url):
    npy("a.npy", X)
    text("a.parquet", ["damaged"])
    wrong = url("a.npy").replace(SECRET, f"not-{SECRET}")
    for arguments in (
        ["--from", url("a.parquet")],
        ["--from", url("missing.npy")],
        ["--from", wrong],
        ["--from", url("a.npy").replace("//", f"//me:{SECRET}/ {SECRET}@")],
        ["--from", url("a.npy").replace("http", "nothing")],
        ["--from", "a.npy", "--metadata", url("a.parquet")],
        ["--from", "a.npy", "--given", url("a.parquet")],
        ["--from", "a.npy", "--out", url("o.csv")],
        ["--from", "a.npy", "--id-from-path", url("")],
        ["--from", "a.npy", "--seed", url("")],
        [url("a.npy") + "@"],
    ):
        ran = attempt("select", "-k", 1, *arguments)
        assert ran.code in (2, 3)
        assert SECRET not in ran.err, arguments
    with pytest.raises(medoid.BadRequest, match="answered 403") as caught:
        medoid.Points.read(wrong)
    assert SECRET not in "".join(traceback.format_exception(caught.value))


def test_headers_from_fsspecs_settings_are_sent(url, monkeypatch):
    npy("a.npy", X)
    headers = {"Authorization": "Basic " + base64.b64encode(f"me:{SECRET}".encode()).decode()}
    monkeypatch.setitem(fsspec.config.conf, "http", {"headers": headers})
    assert len(medoid.Points.read(re.sub(r"me:.*@|\?.*", "", url("a.npy"))).select(12).ids) == 12


def test_an_import_is_known_by_its_files_and_not_by_their_credentials(url):
    def fingerprint(name, query):
        address = url(name).partition("?")[0] + f"?{query}&sig={SECRET}"
        return open_source(address, ReadOptions(row_numbers=True)).fingerprint

    npy("a", X)
    npy("b", -X)
    assert fingerprint("a", "expires=1") == fingerprint("a", "expires=2")
    assert fingerprint("get", "file=a") != fingerprint("get", "file=b")


def test_the_catalog_holds_no_credential(url, client, name, cluster, tmp_path):
    text("a.jsonl", [f'{{"id": {n}, "v": {row}}}' for n, row in zip(IDS, ROWS, strict=True)])

    def stop(_):
        raise medoid.Unavailable("stopped")

    with pytest.raises(medoid.Unavailable):
        client.import_files(name, url("a.jsonl"), progress=stop)
    sent = {"fingerprint": url("b"), "source": f"from {url('b')}"}  # as curl or an earlier client would
    begun = [
        client._transport.call("POST", f"/v1/collections/{name}/imports", message=sent) for _ in range(2)
    ]
    assert begun[0]["import_id"] == begun[1]["import_id"]
    listed = cli_json("imports", "list", name)
    assert len(listed) == 2
    assert "a.jsonl" in listed[0]["source"]
    assert SECRET not in str([listed, begun])
    assert cli_json("import", name, url("a.jsonl"))["resumed"] == 12
    stored = (path for path in cluster.dir.rglob("*") if path.is_file())
    assert not [path for path in stored if SECRET.encode() in path.read_bytes()]


async def test_what_an_earlier_release_stored_is_hidden_and_then_erased(client, name, cluster):
    collection = client.create_collection(name, 2)
    begun = collection.begin_import(BeginImport(fingerprint="f"))
    key = f"{collection.info.uid}/{begun.import_id}"
    async with cluster.etcd() as store:
        source = "https://me:earlier@host/a.parquet"
        old = replace((await IMPORTS.get(store, key)).record, source=source, is_staged=False, stage="")
        counted = replace((await COLLECTIONS.get(store, name)).record, turn=0)
        await store.txn((), [IMPORTS.put(key, old), COLLECTIONS.put(name, counted)])
        assert [each for each in await store.scan("") if b"me:earlier" in each.value]
        (shown,) = client._transport.call("GET", f"/v1/collections/{name}/imports")
        assert (shown["source"], shown["fingerprint"]) == ("https://***@host/a.parquet", "***")
        async with coordinator(cluster) as data:
            await store.txn((), [MIGRATED.delete("")])  # which that release never wrote
            await migrate(data)
        assert not [each for each in await store.scan("") if b"me:earlier" in each.value]
    assert not collection.imports()


def test_a_source_that_was_cut_short_in_a_credential():
    cut = f"/a https://{SECRET}... 0123456789abcdef"
    info = ImportInfo(import_id="a-1", collection="c", fingerprint="f", source=cut, started=0, rows=0)
    assert SECRET not in repr([info, BeginImport(fingerprint="f", source=cut)])
