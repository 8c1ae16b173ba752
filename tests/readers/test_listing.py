"""Only "not found" means absent, and a file is the same however it is reached."""

import http.server
import os
import re
import shutil
import socket
import tarfile
import threading
from pathlib import Path

import fsspec
import numpy as np
import pytest

from medoid.errors import BadRequest, Unavailable
from medoid.readers import ReadOptions, open_source, read_ids, source
from medoid.readers.files import find_files
from medoid.rows.schema import ID, VECTOR
from tests.readers.saving import IDS, NAMES, ROWS, X, jsonl, npy, parquet, raw, read, shards, text

pytestmark = pytest.mark.usefixtures("in_own_folder")


class Files(http.server.SimpleHTTPRequestHandler):
    def send_head(self):
        fault = self.server.fault(self.path.rstrip("/"))
        if fault == "hang up":
            return self.connection.shutdown(socket.SHUT_RDWR)
        if fault == "login":
            self.send_response(302)
            self.send_header("Location", "/top/d/login.html")
            return self.end_headers()
        if fault:
            return self.send_error(fault)
        if not (wanted := re.fullmatch(r"bytes=([0-9]+)-([0-9]+)", self.headers.get("Range", ""))):
            return super().send_head()
        body = Path(self.translate_path(self.path)).read_bytes()[int(wanted[1]) : int(wanted[2]) + 1]
        self.send_response(206)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def refusal(fault):
    """A failure that may pass is no fault of the input."""
    return pytest.raises(BadRequest if fault in (403, 404) else Unavailable)


@pytest.fixture
def web():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Files) as server:
        server.fault, server.url = lambda path: None, f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("pattern", ["d/*/*.parquet", "d/**/*.parquet", "d/?/p.parquet", "d/**", "d/*"])
def test_a_pattern_follows_links_and_reads_each_file_once(pattern):
    shards("d/a/p.parquet", "other/p.parquet", "d/c/p.parquet")
    os.symlink("../other", "d/b")
    assert read(pattern)[ID] == IDS
    os.symlink("c", "d/z")
    os.symlink(".", "d/c/again")
    assert read(pattern)[ID] == IDS
    os.rename("other", "unmounted")
    with pytest.raises(BadRequest, match="d/b"):
        read(pattern)


@pytest.mark.parametrize("fault", ["hang up", 503, 403, 404])
@pytest.mark.parametrize("pattern", ["d/*/*.parquet", "d/**/*.parquet"])
def test_a_folder_that_cannot_be_listed_is_no_empty_one(web, fault, pattern):
    shards("d/a/p.parquet", "d/b/p.parquet", "d/c/p.parquet")
    assert read(f"{web.url}/{pattern}")[ID] == IDS
    web.fault = {"/d/b": fault}.get
    with refusal(fault):
        read(f"{web.url}/{pattern}")


@pytest.mark.parametrize("fault", ["hang up", 503, 403])
@pytest.mark.parametrize(
    ("array", "table"), [("a.npy", "a.parquet"), ("img_emb/img_emb_0.npy", "metadata/metadata_0.parquet")]
)
def test_metadata_that_cannot_be_reached_is_not_missing(web, fault, array, table):
    npy(array, X)
    parquet(table, id=NAMES)
    assert read(f"{web.url}/{array}")[ID] == NAMES
    web.fault = {f"/{table.split('/')[0]}": fault}.get
    with refusal(fault):
        read(f"{web.url}/{array}")


@pytest.mark.parametrize("path", ["data/a.parquet", "data/*.parquet"])
def test_a_table_may_be_a_whole_site(web, path):
    shards("data/a.parquet")
    raw("index.html", b"<html><body>Welcome</body></html>")
    raw("metadata/v2.metadata.json", b"{}")
    with pytest.raises(BadRequest, match="table of Iceberg"):
        read(f"{web.url}/{path}")
    web.fault = {"/metadata": 403}.get
    assert read(f"{web.url}/{path}")[ID] == IDS


@pytest.mark.parametrize("status", [400, 403, 404])
def test_an_array_needs_no_metadata_on_a_store_that_denies_what_it_lacks(web, status):
    npy("a.npy", X)
    web.fault = lambda path: status * (path != "/a.npy")
    assert read(f"{web.url}/a.npy")[VECTOR] == ROWS


@pytest.mark.parametrize("pattern", ["*/*.parquet", "split=*/*.parquet", "split%3D*/*.parquet"])
def test_folders_give_their_attributes_over_http(web, pattern):
    shards("my d/split=a%2Fb/p.parquet", "my d/split=é c/p.parquet")
    assert read(f"{web.url}/my%20d/{pattern}")["split"] == ["a/b"] * 6 + ["é c"] * 6


@pytest.mark.parametrize("name", ["http_logs.parquet", "https_example.com/p.parquet"])
def test_a_pattern_over_http_finds_names_that_start_like_urls(web, name):
    shards("d/a.parquet", f"d/{name}")
    assert read(f"{web.url}/d/**/*.parquet")[ID] == IDS


def test_a_pages_links_count_however_they_are_spelled(web):
    shards(*(f"d/{name}.parquet" for name in ("a'1", "b&2", "c", "d", "e", "f")))
    links = [
        '"a\'1.parquet"',
        "'./b&amp;2.parquet'",
        "c.parquet",
        '"/d/d.parquet#x"',
        f'"{web.url}/d/e.parquet"',
    ]
    links += ['"../"', '"?C=N"', '"./"', '"//[x"', '"mailto:me"']
    text("d/index.html", [*(f"<A HREF={link}>x</A>" for link in links), f"{web.url}/d/f.parquet"])
    assert read(f"{web.url}/d/*")[ID] == IDS


@pytest.mark.parametrize("pattern", ["d/*", "d/**", "d/**/*.parquet"])
def test_a_wildcard_matches_nothing_hidden(pattern, caplog):
    shards("d/a.parquet", "d/b/c.parquet")
    drafts = ["d/._a.parquet", "d/.ipynb_checkpoints", "d/_temporary"]
    for path in drafts[0], f"{drafts[1]}/a.parquet", f"{drafts[2]}/0/a.parquet":
        parquet(path, id=[1], emb=ROWS[:1])
    assert read(pattern)[ID] == IDS
    assert all(draft in caplog.text for draft in drafts)
    assert set(read_ids(pattern, "int64").to_pylist()) == set(IDS)
    for spelled in "d/.*.parquet", "d/.ipynb_checkpoints/*", "*/_temp*/*/*":
        assert read(spelled)[ID] == [1]


@pytest.mark.parametrize("path", ["d", "d/*.parquet"])
@pytest.mark.parametrize("fault", ["flipped", "cut within", "cut before", "joined"])
def test_a_damaged_archive_is_not_read_up_to_the_damage(path, fault):
    shards("d/a0.parquet", "d/a1.parquet")
    with tarfile.open("a.tar", "w", format=tarfile.GNU_FORMAT) as archive:
        archive.add("d")
    assert read(f"tar://{path}::a.tar")[ID] == IDS
    data = Path("a.tar").read_bytes()
    at = data.index(b"d/a1.parquet")
    ends = {"flipped": b"e" + data[at + 1 :], "cut within": b"d/a", "joined": bytes(1024) + data[at:]}
    raw("a.tar", data[:at] + ends.get(fault, b""))
    with pytest.raises(BadRequest, match="cut short"):
        read(f"tar://{path}::a.tar")


def test_a_link_to_a_folder_in_an_archive_is_not_passed_over():
    shards("d/a/p.parquet", "other/p.parquet")
    os.symlink("../other", "d/b")
    with tarfile.open("a.tar.gz", "w:gz") as archive:
        archive.add("d")
        archive.add("other")
    assert read("tar://**/*.parquet::a.tar.gz")[ID] == IDS
    with pytest.raises(BadRequest, match="d/b is a link"):
        read("tar://d/**/*.parquet::a.tar.gz")


@pytest.mark.parametrize("header", ["ETag", "Last-Modified"])
def test_a_file_that_is_replaced_on_its_server_meanwhile_is_refused(web, monkeypatch, header):
    send, version = Files.send_header, ["1"]

    def with_version(handler, name, value):
        if name == "Content-Length":
            send(handler, header, version[0])
        if name != "Last-Modified":
            send(handler, name, value)

    monkeypatch.setattr(Files, "send_header", with_version)
    monkeypatch.setattr(source, "BATCH_BYTES", 300)
    npy("a.npy", X)
    batches = open_source(f"{web.url}/a.npy", ReadOptions(row_numbers=True)).batches(0)
    next(batches)
    npy("a.npy", X[::-1])
    version[0] = "2"
    with pytest.raises(BadRequest, match="has changed"):
        list(batches)


def test_the_members_of_an_archive_are_read_in_turn(monkeypatch):
    """The first reader is held between its seek and its read, for as long as the second gets on."""
    for name in "ab":
        raw(f"d/{name}", name.encode() * 100)
    with tarfile.open("d.tar", "w") as archive:
        archive.add("d")
    one, other = find_files("tar://d::d.tar")[0].files
    shared, second = one.filesystem.tar.fileobj, threading.Thread(target=other.first, args=(100,))

    class Slow:
        seek = shared.seek

        def read(self, size):
            if second.ident is None:
                second.start()
                second.join(0.3)
            return shared.read(size)

    monkeypatch.setattr(one.filesystem.tar, "fileobj", Slow())
    assert one.first(100) == b"a" * 100
    second.join()


@pytest.mark.parametrize("first", ["d", "d/*.parquet", "link", "d/../d"])
def test_a_file_that_is_given_twice_takes_its_last_place(first):
    parquet("d/fixes.parquet", id=IDS[1:2], emb=ROWS[-1:])
    shards("d/part-0.parquet", "d/part-1.parquet")
    os.symlink("d", "link")
    assert read([first, "d/fixes.parquet"])[VECTOR] == ROWS + ROWS[-1:]


@pytest.mark.parametrize("name", ["web.h5", "web.orc", "web.avro", ".unlabeled/web.parquet"])
def test_what_may_hold_rows_is_not_passed_over(name):
    shards("d/books.parquet", f"d/{name}")
    with pytest.raises(BadRequest, match=name):
        read()


def test_a_crowd_of_pictures_hides_no_other_file(caplog):
    shards("d/books.parquet")
    for name in [*(f"{n}.jpg" for n in range(30)), "model.h5", ".notes/a.md", "_temporary/b.parquet"]:
        raw(f"d/{name}", b"?")
    assert read()[ID] == IDS
    assert "left out: 'd/model.h5'" in caplog.text


@pytest.mark.parametrize("kind", ["tar", "zip"])
@pytest.mark.parametrize("is_remote", [False, True])
def test_an_archive_that_is_rewritten_meanwhile_is_refused(web, kind, is_remote):
    def save(vectors, changed):
        npy("d/a.npy", vectors)
        os.utime(shutil.make_archive("all", kind, "d"), (changed, changed))

    save(X, 1e9)
    path = f"{kind}://{'./' * (kind == 'tar')}a.npy::{f'{web.url}/' * is_remote}all.{kind}"
    opened = open_source(path, ReadOptions(row_numbers=True))
    assert len(opened.read_all()[0]) == len(X)
    save(-X, 2e9)
    with pytest.raises(BadRequest, match="changed while it was read"):
        opened.read_all()


@pytest.mark.parametrize("start", ["{}//d", "{}/./d", "{}/d/../d", "simplecache::{}/d", "filecache::{}/d"])
def test_a_web_folder_is_listed_however_its_url_is_spelled(web, start):
    shards("d/a0.parquet", "d/a1.parquet")
    assert read(f"{start.format(web.url)}/*.parquet")[ID] == IDS


def test_links_with_a_colon_or_in_a_script_are_listed(web):
    shards("d/a0.parquet", "d/a1T10:00.parquet", "d/a2.parquet")
    script = """<script>write('<a href="a2.parquet">' + '<a href="' + name + '">')</script>"""
    links = (f'<a href="{link}"></a>' for link in ["a0.parquet", "a1T10:00.parquet", "mailto:me"])
    text("d/index.html", [*links, script])
    assert read(f"{web.url}/d/*")[ID] == IDS


def test_a_link_with_a_plus_in_a_script_is_listed(web):
    shards("d/a0.parquet", "d/a1+1.parquet")
    text(
        "d/index.html", ['<a href="a0.parquet"></a>', """<script>write('<a href="a1+1.parquet">')</script>"""]
    )
    assert read(f"{web.url}/d/*")[ID] == IDS


def test_an_array_that_is_rewritten_meanwhile_is_refused():
    npy("a.npy", X)
    os.utime("a.npy", (1e9, 1e9))
    source = open_source("a.npy", ReadOptions(row_numbers=True))
    npy("a.npy", np.flip(X))
    with pytest.raises(BadRequest, match="changed while it was read"):
        source.read_all()


@pytest.mark.parametrize("pattern", ["d/*.parquet", "./d/*.parquet", "~/d/*.parquet", "d/../d/*.parquet"])
def test_the_name_of_the_current_folder_is_no_pattern(pattern, monkeypatch):
    shards("batch[2]/d/a0.parquet", "batch[2]/d/a1.parquet")
    parquet("batch2/d/a0.parquet", id=[1], emb=ROWS[:1])
    monkeypatch.chdir("batch[2]")
    monkeypatch.setenv("HOME", os.getcwd())
    assert read(pattern)[ID] == IDS


@pytest.mark.parametrize("pattern", ["**/*.parquet", "**", "*/*.parquet", "*", "d2/*.parquet"])
def test_a_pattern_finds_keys_with_two_slashes(tmp_path, pattern):
    shards(*(names := ["a", "b", "c"]))
    for name, key in zip(names, ["d1/p0", "d2//p1", "/d3/p2"], strict=True):
        fsspec.filesystem("memory").pipe(f"{tmp_path}/{key}.parquet", Path(name).read_bytes())
    assert sorted(read(f"memory://{tmp_path}/{pattern}")[ID]) == (IDS[4:8] if "d2" in pattern else IDS)


@pytest.mark.parametrize(
    "log", ["_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json"]
)
def test_a_table_with_a_log_is_refused_over_http(web, log):
    shards("d/data/day=1/a.parquet", "d/data/day=2/a.parquet")
    web.fault = {"": 500}.get  # its front page does not matter
    assert read(f"{web.url}/d/data/*/*.parquet")[ID] == IDS
    text(f"d/{log}", ["{}"])
    with pytest.raises(BadRequest, match="deleted and outdated rows"):
        read(f"{web.url}/d/data/*/*.parquet")


def test_a_stream_of_json_with_a_log_is_refused():
    jsonl("d/part-0.json", *ROWS)
    text("d/_spark_metadata/0", ["v1"])
    with pytest.raises(BadRequest, match="Spark streaming"):
        read()


@pytest.mark.parametrize("pattern", ["d//**/*.parquet", "d///**/*.parquet", "d/**//*.parquet"])
def test_repeated_slashes_in_a_pattern_count_as_one(web, tmp_path, pattern):
    shards(*(paths := ["d/a.parquet", "d/b/p.parquet", "d/c/p.parquet"]))
    fsspec.filesystem("memory").pipe({f"{tmp_path}/{path}": Path(path).read_bytes() for path in paths})
    for place in ".", web.url, f"memory://{tmp_path}":
        assert read(f"{place}/{pattern}")[ID] == IDS


def page(folder, *links):
    text(f"{folder}/index.html", [f'<a href="{link}"></a>' for link in links])


@pytest.mark.parametrize("pattern", ["**/*.parquet", "**/*.parquet*"])
def test_a_pattern_finds_each_file_once_whatever_query_its_link_has(web, pattern):
    shards("d/a.parquet", "d/b.parquet", "d/c.parquet", "d/e/p.parquet")
    page("d", "a.parquet", "a.parquet?raw=1", "b.parquet?download=true", "c.parquet?to=x/.y", "e/?C=N")
    text("d/e/index.html", ["""<script>write('<a href="p.parquet?a=1&amp;b=2">')</script>"""])
    assert read(f"{web.url}/d/{pattern}")[ID] == IDS
    page("d", "a.parquet?version=1", "a.parquet?version=2")
    with pytest.raises(BadRequest, match="several queries"):
        read(f"{web.url}/d/{pattern}")


@pytest.mark.parametrize("fault", ["hang up", 500, 503])
def test_a_table_is_told_by_its_log_when_the_page_above_fails(web, fault):
    shards("top/d/a0.parquet", "top/d/a1.parquet")
    web.fault = {"/top": fault}.get
    assert read(f"{web.url}/top/d/*.parquet")[ID] == IDS
    text("top/_delta_log/0.json", ["{}"])
    with pytest.raises(BadRequest, match="deleted and outdated rows"):
        read(f"{web.url}/top/d/*.parquet")
    web.fault = lambda path: None if f"{path}/".startswith("/top/d/") else fault
    with refusal(fault):
        read(f"{web.url}/top/d/*.parquet")
    text("top/d/login.html", ["Who are you?"])
    web.fault = lambda path: None if f"{path}/".startswith("/top/d/") else "login"
    assert read(f"{web.url}/top/d/*.parquet")[ID] == IDS  # the rest of the site is denied, as by 403


@pytest.mark.parametrize("pattern", ["**/*.parquet", "*/*.parquet"])
def test_a_pattern_enters_folders_that_are_linked_without_a_slash(web, pattern):
    shards("d/a/p.parquet", "d/b.c/p.parquet", "d/v1.2/p.parquet")
    text("d/LICENSE", ["free"])
    links = {"a/": "a/", "/d/b.c": "b.c/", "v1.2": "v1.2", "a": "a", "LICENSE": "LICENSE", "gone": "gone"}
    text("d/index.html", [f'<a href="{link}">{name}</a>' for link, name in links.items()])
    assert read(f"{web.url}/d/{pattern}")[ID] == IDS
    web.fault = {"/d/v1.2": 503}.get
    with refusal(503):
        read(f"{web.url}/d/{pattern}")
