"""Failing over, against stand-in coordinators on loopback."""

import contextlib
import ctypes
import json
import multiprocessing
import socket
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa
import pytest
import urllib3

import medoid
from medoid.client.streams import download
from medoid.client.transport import Transport, path_of
from medoid.rows.ipc import encode_table
from tests.support.cluster import eventually


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/ping":
            self.server.pinged.append(time.monotonic())
            status, headers = self.server.ping
            return self.answer(status, {}, headers=headers)
        self.server.seen.append((self.path, body))
        self.server.script(self)

    do_POST = do_GET

    def answer(self, status, body, cut=None, headers=None):
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(status)
        for name, value in {"Content-Length": str(len(body)), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body[:cut])
        self.close_connection = cut is not None

    def log_message(self, *_):
        pass


@pytest.fixture
def serve():
    servers = []

    def start(script):
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.script, server.seen, server.url = script, [], f"http://127.0.0.1:{server.server_port}"
        server.ping, server.pinged = (404, {}), []
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        servers.append(server)
        return server

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def dead():
    """A port of ours that refuses connections."""
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{bound.getsockname()[1]}"


@pytest.fixture
def paused():
    """Like a stopped process: the kernel accepts, and nothing reads or answers."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def ok(call):
    call.answer(200, "ok")


def refuse(status, message):
    return lambda call: call.answer(status, {"error": message, "status": status})


def in_turn(*scripts):
    remaining = iter(scripts)
    return lambda call: next(remaining)(call)


@pytest.mark.parametrize("size", [10, 30 << 20])
def test_passes_over_dead_and_paused_coordinators(serve, dead, paused, size):
    live = serve(ok)
    transport = Transport([dead, paused, live.url], "token")
    for _ in range(3):
        assert transport.call("POST", "/v1/x", str, body=bytes(size)) == "ok"
    assert [len(body) for _, body in live.seen] == [size] * 3


def test_a_retry_is_the_same_request(serve):
    server = serve(in_turn(refuse(429, "wait"), refuse(503, "no"), lambda c: c.answer(200, "ok", cut=1), ok))
    assert Transport([server.url], None).call("POST", "/v1/x", str, [1], query={"request_id": "r"}) == "ok"
    assert server.seen == [("/v1/x?request_id=r", b"[1]")] * 4


@pytest.mark.parametrize(
    "kind", [medoid.BadRequest, medoid.NotFound, medoid.Forbidden, medoid.Cancelled, medoid.Error]
)
def test_a_refusal_keeps_its_class_and_is_not_retried(serve, kind):
    server = serve(refuse(kind.status, "the cause"))
    with pytest.raises(kind, match=r"^the cause$") as caught:
        Transport([server.url], None).call("GET", "/v1/x")
    assert type(caught.value) is kind
    assert len(server.seen) == 1


def test_passes_over_a_coordinator_that_is_too_old_for_the_catalog(serve):
    old = serve(refuse(500, "the catalog holds a record of format 4; this release reads up to 3"))
    transport = Transport([old.url, serve(ok).url], None)
    assert [transport.call("POST", "/v1/x", str) for _ in range(3)] == ["ok"] * 3
    assert old.seen


def test_the_threads_of_a_burst_share_their_pings(serve):
    release = threading.Event()
    server, began = serve(lambda call: (release.wait(60), ok(call))), time.monotonic()
    server.socket.listen(128)
    transport = Transport([server.url], None)
    with ThreadPoolExecutor(40) as pool:
        answers = pool.map(lambda _: transport.call("GET", "/v1/x", str), range(40))
        eventually(lambda: len(server.pinged) >= 5)
        release.wait(1)
        release.set()
        assert list(answers) == ["ok"] * 40
    assert len(server.pinged) <= 1 + 10 * (time.monotonic() - began)


def test_lasting_push_back_ends_with_its_reason(serve):
    server = serve(refuse(429, "sealing lags"))
    with pytest.raises(medoid.Busy, match="sealing lags"):
        Transport([server.url], None, patience=1).call("GET", "/v1/x")
    assert 1 < len(server.seen) < 20


def test_gives_up_when_nobody_answers(dead, paused):
    for urls in ([dead], [paused], [dead, paused]):
        with pytest.raises(medoid.Unavailable, match="no coordinator answered"):
            Transport(urls, None, patience=0.3).call("GET", "/v1/x")


def test_a_slow_but_live_coordinator_outlasts_the_patience(serve):
    def slow(call):
        threading.Event().wait(1.5)
        ok(call)

    assert Transport([serve(slow).url], None, patience=0.2).call("GET", "/v1/x") == "ok"


def test_a_live_coordinator_that_is_stuck_is_passed_over_or_given_up(serve):
    release = threading.Event()
    stuck, live = serve(lambda call: release.wait()), serve(ok)
    transport = Transport([stuck.url, live.url], None)
    assert [transport.call("GET", "/v1/x", expect=0.1) for _ in range(2)] == ["ok", "ok"]
    assert len(stuck.seen) == 1
    with pytest.raises(medoid.Unavailable):
        Transport([stuck.url], None).call("GET", "/v1/x", limit=0.2)
    release.set()


def test_threads_share_one_transport_and_use_every_coordinator(serve):
    servers = [serve(lambda call: call.answer(200, call.path)) for _ in range(3)]
    transport = Transport([server.url for server in servers], None)
    paths = [f"/v1/{number}" for number in range(60)]
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda path: transport.call("GET", path), paths)) == paths
    assert all(server.seen for server in servers)


def test_a_forked_child_opens_its_own_connection(serve):
    transport = Transport([serve(lambda call: call.answer(200, call.client_address[1])).url], None)
    port = transport.call("GET", "/v1/x")
    child = multiprocessing.get_context("fork").Process(
        target=lambda: sys.exit(transport.call("GET", "/v1/x") == port)
    )
    child.start()
    child.join()
    assert child.exitcode == 0
    assert transport.call("GET", "/v1/x") == port


def test_a_broken_download_yields_every_row_once(serve):
    table = pa.table({"id": range(1000)})
    small, large = (encode_table(pa.Table.from_batches(table.to_batches(n))).to_pybytes() for n in (70, 300))
    server = serve(
        in_turn(
            lambda call: call.answer(200, small, cut=len(small) // 2),
            lambda call: call.answer(200, small, cut=len(small) - 8),
            lambda call: call.answer(200, large),
        )
    )
    assert pa.concat_tables(download(Transport([server.url], None), "/v1/x")) == table


def test_a_download_cut_between_batches_is_not_taken_for_whole(serve):
    table = pa.table({"id": range(100)})
    first = len(encode_table(table[:50])) - 8
    body = encode_table(pa.Table.from_batches(table.to_batches(50))).to_pybytes()
    server = serve(lambda call: call.answer(200, body, cut=first))
    with pytest.raises(medoid.Unavailable, match="broke off"):
        list(download(Transport([server.url], None), "/v1/x"))


def test_names_stay_one_path_segment():
    assert path_of("collections", "a/../b?c") == "/v1/collections/a%2F..%2Fb%3Fc"
    with pytest.raises(medoid.BadRequest):
        path_of("collections", "..")


@pytest.mark.parametrize("url", ["", "host:7700", "ftp://host", "http://"])
def test_a_malformed_url_is_refused(url):
    with pytest.raises(medoid.BadRequest, match="not a coordinator's URL"):
        Transport([url], None)


def test_a_download_waits_for_a_slow_start_but_not_for_a_stalled_middle(serve, monkeypatch):
    monkeypatch.setattr("medoid.client.transport._STREAM_SILENCE", 0.2)
    table = pa.table({"id": range(100)})
    body, release = encode_table(table).to_pybytes(), threading.Event()

    def stalls(call):
        call.answer(200, body, cut=len(body) // 2)
        release.wait()

    def starts_slowly(call):
        release.wait(1)
        call.answer(200, body)

    server = serve(in_turn(stalls, starts_slowly))
    assert pa.concat_tables(download(Transport([server.url], None, patience=0), "/v1/x")) == table
    release.set()


def test_a_download_that_gets_further_each_time_is_not_given_up(serve):
    table = pa.table({"id": range(1000)})
    body = encode_table(pa.Table.from_batches(table.to_batches(10))).to_pybytes()
    cuts = iter([*(len(body) * part // 10 for part in range(1, 10)), None])
    server = serve(lambda call: call.answer(200, body, cut=next(cuts)))
    assert pa.concat_tables(download(Transport([server.url], None), "/v1/x")) == table


def test_overload_does_not_multiply_large_writes(serve):
    release = threading.Event()
    servers = [serve(lambda call: (release.wait(), ok(call))) for _ in range(4)]
    transport = Transport([server.url for server in servers], None)
    with ThreadPoolExecutor(8) as pool:
        writes = [
            pool.submit(transport.call, "POST", "/v1/x", body=bytes(1 << 20), expect=0) for _ in range(8)
        ]
        threading.Event().wait(2)
        sent = sum(len(server.seen) for server in servers)
        release.set()
    assert [write.result() for write in writes] == ["ok"] * 8
    assert sent <= 8 + 3  # only one of them is copied


def test_every_large_write_gets_past_a_paused_coordinator(serve, paused):
    transport = Transport([paused, serve(ok).url], None)
    with ThreadPoolExecutor(6) as pool:
        writes = [pool.submit(transport.call, "POST", "/v1/x", body=bytes(1 << 20)) for _ in range(6)]
    assert [write.result() for write in writes] == ["ok"] * 6


def test_a_request_that_stays_goes_to_the_coordinator_that_answered_last(serve):
    servers = [serve(ok) for _ in range(3)]
    transport = Transport([server.url for server in servers], None)
    transport.call("POST", "/v1/x")
    for _ in range(5):
        transport.call("GET", "/v1/x", stays=True)
    assert sorted(len(server.seen) for server in servers) == [0, 0, 6]


def test_an_upload_that_keeps_moving_may_outlast_the_limit_on_silence(serve, monkeypatch):
    monkeypatch.setattr("medoid.client.transport._TIMEOUT", urllib3.Timeout(connect=4, read=60))
    body, received = bytes(range(256)) * (1 << 18), []

    def read_slowly(call):
        left, parts = int(call.headers.get("Content-Length", 0)), []
        while left and (part := call.rfile.read(min(left, 1 << 20))):
            parts.append(part)
            left -= len(part)
            time.sleep(0.12)
        received.append(b"".join(parts) == body)
        call.answer(200, "ok")

    monkeypatch.setattr(Handler, "do_POST", read_slowly)
    assert Transport([serve(ok).url], None).call("POST", "/v1/x", body=body) == "ok"
    assert received[-1]


@pytest.mark.parametrize("start", ["200 OK\r\n", "200 OK\r\nContent-Length: ", "404 Not Found\r\nServer: a"])
def test_a_reply_that_is_cut_in_its_headers_is_asked_for_again(serve, start):
    def cut(call):
        call.wfile.write(f"HTTP/1.1 {start}".encode())
        call.close_connection = True

    assert Transport([serve(in_turn(cut, ok)).url], None).call("GET", "/v1/x") == "ok"


def swallow(connection):
    """The kernel drops whatever comes for this socket, and tells nobody, as a firewall would."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # BPF's "return 0"
    connection.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(program)))


@pytest.mark.parametrize("size", [10, 300_000])
@pytest.mark.parametrize("lost", ["request", "reply"])
def test_a_connection_that_is_swallowed_is_given_up_though_pings_are_answered(serve, monkeypatch, lost, size):
    for name in "_DEAD_AFTER", "_UPLOAD_DEAD_AFTER":
        monkeypatch.setattr(f"medoid.client.transport.{name}", 2, raising=False)
    release, connections, answers = threading.Event(), [], []

    def first(call):
        connections.append(call.connection)
        if lost == "request":
            return ok(call)
        swallow(call.connection)
        release.wait()
        call.close_connection = True

    transport = Transport([serve(in_turn(first, ok)).url], None)

    def ask():
        if lost == "request":
            transport.call("POST", "/v1/x", body=bytes(size))
            swallow(connections[0])
        answers.append(transport.call("POST", "/v1/x", body=bytes(size)))

    (asking := threading.Thread(target=ask, daemon=True)).start()
    asking.join(60)
    release.set()
    assert answers == ["ok"]


def test_a_call_that_gives_up_closes_the_connection_of_its_waiting_copy():
    with socket.create_server(("127.0.0.1", 0)) as paused:
        transport = Transport([f"http://127.0.0.1:{paused.getsockname()[1]}"], None, patience=1)
        with pytest.raises(medoid.Unavailable):
            transport.call("POST", "/v1/rows", message={})
        paused.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while connection := paused.accept()[0]:
                with connection:
                    connection.settimeout(30)
                    assert connection.makefile("rb").read()[:4] in (b"POST", b"GET ", b"")
